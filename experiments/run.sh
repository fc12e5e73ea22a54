#!/bin/bash
# Runs groups of experiments on a machine with 32 cores: experiments/run.sh GROUP...
cd "$(dirname "$0")/.." || exit
farleaf=${FARLEAF:-target/release/farleaf}
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT

# Arguments: the experiments, and options of `bench`.
run_bench() {
    FARLEAF_EXPERIMENTS=$1 timeout 60 "$farleaf" bench --memory-servers "${SERVERS:-12}" --warmup 400ms \
        --duration "${DURATION:-1s}" --write-timeout 20s --json "${@:2}" 2>"$directory/log" |
        python3 experiments/summarize_report.py "$1"
    grep -i -m 1 -A 1 'panicked\|error' "$directory/log" | cut -c 1-120
}

# Arguments: the unit of work, the milliseconds per slice, the experiments to rotate, and options of `bench`.
run_rotation() {
    mkdir -p "$directory/slices"
    FARLEAF_ROTATION=none,none-control,$3 FARLEAF_ROTATION_SLICE_MS=$2 \
        FARLEAF_ROTATION_DIRECTORY=$directory/slices run_bench none "${@:4}"
    python3 experiments/summarize_rotation.py "$directory/slices" "$1"
}

# Arguments: the rates of delegation and of the ring, separated by a slash, and options of `bench`.
compare_designs() {
    echo "# ${*:2}"
    run_bench none --entries 1M --rate "${1%/*}" "${@:2}"
    run_bench faa-ring --entries 1M --rate "${1#*/}" "${@:2}"
}

measure_tail_1() {
    compare_designs 500k,1M,2M/500k,1M,2M --workload single-tail --compute-servers 1 --pin
}

measure_tail_16() {
    compare_designs 500k,1M,1500k/500k,1M,1500k,2M,2500k --workload single-tail --compute-servers 16 --pin
}

measure_tail_200() {
    compare_designs 250k,500k/250k,500k --workload single-tail --compute-servers 200 --batch-interval 2ms
}

measure_mix() {
    compare_designs 1M,2M,3M/1M,2M,3M --workload experiments/recent-reads.toml --compute-servers 16 --pin
}

measure_mix_200() {
    compare_designs 250k,500k/250k,500k --workload experiments/recent-reads.toml --compute-servers 200 --batch-interval 2ms
}

measure_cpu() {
    local names=no-buffer-reuse,copy-delegated-writes,no-route-groups,no-reply-prefetch,no-request-prefetch
    names+=,no-word-search,no-fixed-entry-copies,validate-every-block,no-fence-heads,no-fixed-key-copies
    names+=,reader-tasks,no-tail-velocity,no-settled-range
    DURATION=20s run_rotation requests 20 $names --entries 50M --compute-servers 20 --pin --ramp --rate "${RATE:-4M}"
}

measure_successors() {
    for experiment in none no-successor; do
        DURATION=2s run_bench $experiment --entries 10M --compute-servers 24 --pin --rate 5M
    done
}

measure_resp() {
    DURATION=10s SERVERS=6 run_rotation requests 20 link-every-lookup,no-bulk-purge,no-page-prefetch,no-fixed-bulk-copies \
        --driver resp --entries 10M --compute-servers 8 --pin --rate 1200k
}

measure_load() {
    SERVERS=6 run_rotation entries 100 measure-every-leaf,no-wide-prefix-comparison,no-adjacent-copies \
        --entries 120M --compute-servers 4 --pin --rate 10k
}

measure_wheel() {
    local options=(--entries 5M --compute-servers 20 --pin --rate 4M)
    DURATION=2s run_rotation requests 20 none "${options[@]}" | grep user=
    FARLEAF_NARROW_BUCKETS=1 DURATION=2s run_rotation requests 20 none "${options[@]}" | grep user=
}

measure_long_scans() {
    for experiment in none batched-scan-parts one-page-checker; do
        echo "$experiment" $(FARLEAF_EXPERIMENTS=$experiment "$farleaf" bench idle --memory-servers 12 --threads 8 \
            --entries "${ENTRIES:-20M}" --json 2>/dev/null | grep -o 'ending_entries_per_second": *[0-9]*' | cut -d : -f 2)
    done
}

# Runs a command with FARLEAF_MEMORY set to an empty pool.
run_on_empty_pool() {
    : >"$directory/up"
    "$farleaf" up --base-port 0 --capacity 512MiB >"$directory/up" 2>/dev/null &
    local pid=$!
    while kill -0 $pid && ! grep -q FARLEAF_MEMORY= "$directory/up"; do sleep 0.1; done
    FARLEAF_MEMORY=$(grep -o -m 1 'FARLEAF_MEMORY=[0-9.:,]*' "$directory/up" | cut -d = -f 2) "$@"
    kill $pid
    wait $pid
}

create_dump() {
    "$farleaf" bench --entries "${ENTRIES:-10M}" --compute-servers 4 --rate 1k --duration 100ms --warmup 0ms &>/dev/null
    "$farleaf" dump "$directory/dump" &>/dev/null
}

time_restore() {
    local TIMEFORMAT="$1 %R s, user %U, system %S"
    time FARLEAF_EXPERIMENTS=$1 "$farleaf" restore --threads 2 "$directory/dump" &>/dev/null || echo failed
}

measure_restore() {
    run_on_empty_pool create_dump
    for experiment in none one-restore-range no-restore-reservation; do
        run_on_empty_pool time_restore $experiment
    done
}

for group; do
    "measure_$group"
done
