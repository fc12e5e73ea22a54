//! The states in which a pool does not serve every key, as `recover` and `check` print them.

/// Returns a line for each such state, or `None` if the pool serves every key.
pub(crate) fn describe_unserved_keys(
    is_restoring: bool,
    has_lost_ranges: bool,
    shards_without_backup: u64,
) -> Option<String> {
    let restoring = "RESTORING: the pool serves no key until `farleaf restore` has finished. Repeat an \
                     interrupted one, or give it up with `farleaf restore --abandon`.";
    let lost = "LOST: requests for the lost ranges fail. Fill them from a dump with `farleaf restore \
                --ranges`. Then `farleaf recover --accept-loss`, without --force, makes them usable.";
    let lost_in_restore = "LOST: the pool has lost ranges during its restore. Run `farleaf recover --accept-loss`, and \
                           then repeat that restore, which stores every entry again.";
    let no_backup = format!(
        "NO BACKUP: {shards_without_backup} shards take no writes. Restart a lost memory server, or add one."
    );
    let states = [
        (is_restoring && !has_lost_ranges, restoring),
        (shards_without_backup > 0, &no_backup),
        (has_lost_ranges, if is_restoring { lost_in_restore } else { lost }),
    ];
    let lines = Vec::from_iter(states.into_iter().filter(|it| it.0).map(|it| it.1));
    (!lines.is_empty()).then(|| lines.join("\n"))
}
