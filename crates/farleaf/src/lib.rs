//! A replicated B+tree on passive memory servers.
