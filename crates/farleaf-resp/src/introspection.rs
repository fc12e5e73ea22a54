//! The replies that describe the server: `INFO`, `COMMAND` and `CONFIG GET`.

use crate::commands::{
    BatchCommand, Class, Command, Quoted, Refusal, SPECIFICATIONS, Specification,
    find_specification, is_keyword,
};
use crate::encoder::Encoder;
use crate::metrics::Snapshot;
use crate::parser::Arguments;
use crate::pattern::Pattern;
use crate::shared::Shared;
use crate::slow_log::MAX_SLOW_LOG_LENGTH;

/// The Redis version that clients are told, from which they infer the protocol features.
pub(crate) const COMPATIBLE_VERSION: &str = "7.2.4";
/// Bounds the reply to `COMMAND INFO`, which is far longer than its request.
const MAX_COMMAND_NAMES: usize = 1024;
/// Bounds the time of one `INFO` or `CONFIG GET`, which compares each argument with each section or setting.
const MAX_SELECTOR_COUNT: usize = 1024;

/// `INFO [section ...]`, with each field that `redis-cli --stat` prints.
///
/// A count of the keys would have to wait for the pool, and both tools take a missing count as 0. redis_exporter reads the
/// field `db0`, and passes `NaN` on. `--stat` always prints an integer, from the first occurrence of the
/// text `db0:keys`. That is -1, which is what `INFO` of Redis has for a figure without a value.
pub(crate) fn write_info(
    arguments: Arguments<'_>,
    shared: &Shared,
    encoder: &mut Encoder<'_>,
) -> Result<(), Refusal> {
    if arguments.len() - 1 > MAX_SELECTOR_COUNT {
        return Err(Refusal::Invalid("INFO takes at most 1024 sections"));
    }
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
         # Keyspace\nuncounted_db0:keys=-1\ndb0:keys=NaN,expires=0,avg_ttl=0",
        env!("CARGO_PKG_VERSION"),
        shared.started_at.elapsed().as_secs(),
        sum_threads(|snapshot| snapshot.connection_count as u64),
        shared.get_max_connections(),
        sum_threads(|snapshot| snapshot.counters.accepted_count),
        sum_threads(|snapshot| snapshot.counters.command_count),
    );
    let is_requested = |section: &&str| {
        let name = section.lines().next().unwrap_or_default().trim_start_matches("# ");
        let selects_section = |argument| {
            [name, "all", "default", "everything"].iter().any(|it| is_keyword(argument, it))
        };
        arguments.len() == 1 || arguments.iter_from(1).any(selects_section)
    };
    let sections = text.split("\n\n").filter(is_requested).map(|section| format!("{section}\n"));
    encoder.write_text(&Vec::from_iter(sections).join("\n").replace('\n', "\r\n"));
    Ok(())
}

pub(crate) fn read_resident_bytes() -> Option<usize> {
    let fields = std::fs::read_to_string("/proc/self/statm").ok()?;
    Some(fields.split(' ').nth(1)?.parse::<usize>().ok()? * rustix::param::page_size())
}

/// `COMMAND [COUNT | LIST [FILTERBY kind argument] | DOCS [name ...] | INFO [name ...]]`
pub(crate) fn write_commands(
    arguments: Arguments<'_>,
    encoder: &mut Encoder<'_>,
) -> Result<(), Refusal> {
    let subcommand = arguments.iter_from(1).next().unwrap_or(b"INFO");
    match subcommand.to_ascii_uppercase().as_slice() {
        b"COUNT" if arguments.len() > 2 => return Err(Refusal::WrongArity("command|count")),
        b"COUNT" => encoder.write_integer(SPECIFICATIONS.len() as i64),
        b"DOCS" => encoder.start_map(0),
        b"LIST" => {
            let selected = filter_commands(arguments)?;
            encoder.start_array(selected.len());
            selected.iter().for_each(|entry| encoder.write_bulk(entry.name.as_bytes()));
        }
        b"INFO" if arguments.len() <= 2 => {
            encoder.start_array(SPECIFICATIONS.len());
            SPECIFICATIONS.iter().for_each(|entry| write_specification(entry, encoder));
        }
        b"INFO" if arguments.len() - 2 > MAX_COMMAND_NAMES => {
            return Err(Refusal::Invalid("COMMAND INFO takes at most 1024 names"));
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

/// Returns the commands that `COMMAND LIST` selects.
fn filter_commands(arguments: Arguments<'_>) -> Result<Vec<&'static Specification>, Refusal> {
    let specifications = SPECIFICATIONS.iter();
    let (kind, argument) = match *Vec::from_iter(arguments.iter_from(2)) {
        [] => return Ok(specifications.collect()),
        [option, kind, argument] if is_keyword(option, "FILTERBY") => (kind, argument),
        _ => {
            return Err(Refusal::Invalid(
                "syntax error: COMMAND LIST takes FILTERBY kind argument",
            ));
        }
    };
    match kind.to_ascii_uppercase().as_slice() {
        b"MODULE" => Ok(Vec::new()),
        b"PATTERN" => {
            let pattern = Pattern::parse(&argument.to_ascii_lowercase())?;
            Ok(specifications.filter(|it| pattern.matches(it.name.as_bytes())).collect())
        }
        b"ACLCAT" => {
            let class = Class::ALL.into_iter().find(|class| is_keyword(argument, class.get_name()));
            let class = class.ok_or(Refusal::Invalid(
                "the categories of Farleaf are read, write, admin and connection",
            ))?;
            Ok(specifications.filter(|it| it.class == class).collect())
        }
        _ => Err(Refusal::UnknownOption("COMMAND LIST FILTERBY", Quoted::new(kind))),
    }
}

fn write_specification(specification: &Specification, encoder: &mut Encoder<'_>) {
    // The positions are those of the first key and the last key, and the step between keys.
    let key_positions = match specification.command {
        Command::Key(_) | Command::Batch(BatchCommand::Once) => [1, 1, 1],
        Command::Keys(_) => [1, -1, 1],
        Command::Batch(_) => [1, -1, 2],
        Command::Range(_) | Command::Snapshot | Command::Local(_) => [0, 0, 0],
    };
    let flag = match specification.class {
        Class::Read => "readonly",
        Class::Connection => "fast",
        class => class.get_name(),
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

/// `CONFIG GET pattern ...`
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
    } else if arguments.len() - 2 > MAX_SELECTOR_COUNT {
        return Err(Refusal::Invalid("CONFIG GET takes at most 1024 patterns"));
    }
    let max_connections = shared.get_max_connections().to_string();
    let slow_log_threshold_us = shared.options.slow_log_threshold.as_micros().to_string();
    let max_slow_log_length = MAX_SLOW_LOG_LENGTH.to_string();
    let settings = [
        ("appendonly", "no"),
        ("databases", "1"),
        ("maxclients", &max_connections),
        ("maxmemory-policy", "noeviction"),
        ("save", ""),
        ("slowlog-log-slower-than", &slow_log_threshold_us),
        ("slowlog-max-len", &max_slow_log_length),
    ];
    let mut is_selected = settings.map(|_| false);
    for text in arguments.iter_from(2) {
        let pattern = Pattern::parse(&text.to_ascii_lowercase())?;
        for (is_selected, (name, _)) in is_selected.iter_mut().zip(settings) {
            *is_selected |= pattern.matches(name.as_bytes());
        }
    }
    let settings =
        settings.into_iter().zip(is_selected).filter_map(|(it, keeps)| keeps.then_some(it));
    let settings = Vec::from_iter(settings);
    encoder.start_map(settings.len());
    for (name, value) in settings {
        encoder.write_bulk(name.as_bytes());
        encoder.write_bulk(value.as_bytes());
    }
    Ok(())
}
