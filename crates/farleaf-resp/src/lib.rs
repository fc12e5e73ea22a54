//! A Farleaf compute server for Redis clients.
