//! The replies that describe the server: `INFO`, `COMMAND` and `CONFIG GET`.

use crate::commands::{
    Command, KeysCommand, Quoted, Refusal, SPECIFICATIONS, Specification, find_specification,
    is_keyword,
};
use crate::encoder::Encoder;
use crate::metrics::Snapshot;
use crate::parser::Arguments;
use crate::server::Shared;

/// The Redis version that clients are told, from which they infer the protocol features.
pub(crate) const COMPATIBLE_VERSION: &str = "7.2.4";

/// Writes every section, whichever were requested. It has each field that `redis-cli --stat` prints.
///
/// Only a scan can count the keys, and both tools take a missing count as 0. redis_exporter reads the
/// field `db0`, and passes `NaN` on. `--stat` always prints an integer, from the first occurrence of the
/// text `db0:keys`. That is -1, which is what `INFO` of Redis has for a figure without a value.
pub(crate) fn write_info(shared: &Shared, encoder: &mut Encoder<'_>) {
    let snapshots = shared.copy_snapshots();
    let sum_threads =
        |get_value: fn(&Snapshot) -> u64| snapshots.iter().map(|it| get_value(it)).sum::<u64>();
    let resident_bytes = read_resident_bytes().unwrap_or(0);
    let text = format!(
        "# Server\nredis_version:{COMPATIBLE_VERSION}\nserver_name:farleaf\nfarleaf_version:{}\n\
         redis_mode:standalone\nuptime_in_seconds:{}\n\n\
         # Clients\nconnected_clients:{}\nblocked_clients:0\nmaxclients:{}\n\n\
         # Memory\nused_memory:{resident_bytes}\nused_memory_rss:{resident_bytes}\n\n\
         # Persistence\nloading:0\nrdb_bgsave_in_progress:0\naof_rewrite_in_progress:0\n\n\
         # Stats\ntotal_connections_received:{}\ntotal_commands_processed:{}\n\n\
         # Replication\nrole:master\n\n\
         # Cluster\ncluster_enabled:0\n\n\
         # Keyspace\nuncounted_db0:keys=-1\ndb0:keys=NaN,expires=0,avg_ttl=0\n",
        env!("CARGO_PKG_VERSION"),
        shared.started_at.elapsed().as_secs(),
        sum_threads(|snapshot| snapshot.connection_count as u64),
        shared.get_max_connections(),
        sum_threads(|snapshot| snapshot.counters.accepted_count),
        sum_threads(|snapshot| snapshot.counters.command_count),
    );
    encoder.write_text(&text.replace('\n', "\r\n"));
}

fn read_resident_bytes() -> Option<usize> {
    let fields = std::fs::read_to_string("/proc/self/statm").ok()?;
    Some(fields.split(' ').nth(1)?.parse::<usize>().ok()? * rustix::param::page_size())
}

/// `COMMAND [COUNT | LIST | DOCS | INFO [name ...]]`
pub(crate) fn write_commands(
    arguments: Arguments<'_>,
    encoder: &mut Encoder<'_>,
) -> Result<(), Refusal> {
    let subcommand = arguments.iter_from(1).next().unwrap_or(b"INFO");
    match subcommand.to_ascii_uppercase().as_slice() {
        b"COUNT" => encoder.write_integer(SPECIFICATIONS.len() as i64),
        b"DOCS" => encoder.start_map(0),
        b"LIST" => {
            encoder.start_array(SPECIFICATIONS.len());
            SPECIFICATIONS.iter().for_each(|entry| encoder.write_bulk(entry.name.as_bytes()));
        }
        b"INFO" if arguments.len() <= 2 => {
            encoder.start_array(SPECIFICATIONS.len());
            SPECIFICATIONS.iter().for_each(|entry| write_specification(entry, encoder));
        }
        b"INFO" => {
            encoder.start_array(arguments.len() - 2);
            for name in arguments.iter_from(2) {
                match find_specification(name) {
                    Some(entry) => write_specification(entry, encoder),
                    None => encoder.write_optional_bulk(None),
                }
            }
        }
        _ => return Err(Refusal::UnknownSubcommand("COMMAND", Quoted::new(subcommand))),
    }
    Ok(())
}

fn write_specification(specification: &Specification, encoder: &mut Encoder<'_>) {
    // The positions are those of the first key and the last key, and the step between keys.
    let (flag, key_positions) = match specification.command {
        Command::Get => ("readonly", [1, 1, 1]),
        Command::Set | Command::SetAbsent | Command::Increment { .. } => ("write", [1, 1, 1]),
        Command::MultiSet | Command::MultiSetAbsent => ("write", [1, -1, 2]),
        Command::Range => ("readonly", [0, 0, 0]),
        Command::DeleteRange => ("write", [0, 0, 0]),
        Command::Keys(KeysCommand::Delete) => ("write", [1, -1, 1]),
        Command::Keys(_) => ("readonly", [1, -1, 1]),
        Command::Local(_) => ("fast", [0, 0, 0]),
    };
    encoder.start_array(10);
    encoder.write_bulk(specification.name.as_bytes());
    encoder.write_integer(specification.arity);
    encoder.start_array(1);
    encoder.write_status(flag);
    key_positions.into_iter().for_each(|position| encoder.write_integer(position));
    // There are no ACL categories, tips, key specifications or subcommands.
    (0..4).for_each(|_| encoder.start_array(0));
}

/// `CONFIG GET name ...`, where a name can end in `*`.
pub(crate) fn write_config(
    arguments: Arguments<'_>,
    shared: &Shared,
    encoder: &mut Encoder<'_>,
) -> Result<(), Refusal> {
    if !is_keyword(arguments.get(1), "GET") {
        return Err(Refusal::UnknownSubcommand("CONFIG", Quoted::new(arguments.get(1))));
    }
    if arguments.len() < 3 {
        return Err(Refusal::WrongArity("config|get"));
    }
    let max_connections = shared.get_max_connections().to_string();
    let mut settings = vec![
        ("appendonly", "no"),
        ("databases", "1"),
        ("maxclients", &max_connections),
        ("maxmemory-policy", "noeviction"),
        ("save", ""),
    ];
    settings.retain(|(name, _)| {
        arguments.iter_from(2).any(|pattern| match pattern.strip_suffix(b"*") {
            Some(prefix) => name.get(..prefix.len()).is_some_and(|start| is_keyword(prefix, start)),
            None => is_keyword(pattern, name),
        })
    });
    encoder.start_map(settings.len());
    for (name, value) in settings {
        encoder.write_bulk(name.as_bytes());
        encoder.write_bulk(value.as_bytes());
    }
    Ok(())
}
