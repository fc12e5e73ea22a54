# Build it in the root of the repository: docker build --file deploy/Dockerfile --tag farleaf .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package farleaf-cli

FROM debian:bookworm-slim
COPY --from=build /source/target/release/farleaf /usr/local/bin/farleaf
RUN install --directory --owner 7400 --group 7400 /var/lib/farleaf
USER 7400:7400
WORKDIR /var/lib/farleaf
ENV FARLEAF_DATA_DIR=/var/lib/farleaf
VOLUME /var/lib/farleaf
# The exec form lets the server receive SIGTERM.
ENTRYPOINT ["farleaf"]
