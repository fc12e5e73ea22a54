//! Makes a pool serve again after shards have lost all of their copies.
//!
//! 1. [`survey`] reads every allocated node, and [`selection`] finds the leaves that stay.
//! 2. The entries of other leaves that are not provably obsolete go to a durable [`export`].
//! 3. All nodes that do not stay are freed, including the inner nodes.
//! 4. The key ranges without a current leaf are recorded in the pool. If their loss is accepted, the last step frees that record.
//! 5. [`rebuild`] gives each gap an empty leaf, and writes the [`inner_levels`] anew.
//!
//! No session runs meanwhile. After a crash at any point, another run finds the same leaves and the
//! same lost ranges.
//!
//! The thread that runs a step also renews its lease. So every computation, allocation and drop whose
//! time grows with the pool lies between two leases, and each step awaits a reply per batch of nodes.

mod export;
mod inner_levels;
mod intents;
mod rebuild;
mod selection;
mod survey;
mod tables;

use std::ops::Bound;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Fabric, SeededBug};
use farleaf_membership::{
    Configuration, LossRecord, Recovery, RecoveryError, RecoveryRisk, Survivors,
};
use farleaf_pool::ChecksumKey;
use farleaf_pool::layout::Pointer;
use futures::{StreamExt, TryStreamExt, stream};

use self::export::ExportedValues;
use self::inner_levels::plan_inner_levels;
use self::rebuild::Builder;
use self::survey::{Survey, survey_pool};
use self::tables::Tables;
use crate::entries::Entries;
use crate::lost_ranges::{LostRanges, StoredRecord, encode_record_nodes, read_record};
use crate::request::{KeyRange, MAX_KEY_BYTES, Span};

/// The number of nodes that are read or written at a time.
const CONCURRENCY: usize = 256;

/// What [`recover_pool`] may give up. By default it gives up nothing that could still be saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RecoveryOptions {
    /// Recover in spite of a [`RecoveryRisk`], unless the pool may then serve old data.
    pub force: bool,
    /// Make the lost ranges usable, and serve data that may be old. It implies `force`,
    /// unless an earlier recovery has listed lost ranges. Without `force` it then accepts no others.
    pub accept_loss: bool,
}

/// The result of [`recover_pool`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct RecoveryReport {
    /// Why nothing was changed. The other fields then tell what a forced recovery would do.
    pub refusal: Option<RecoveryRisk>,
    /// The members that did not answer, or had restarted without their data.
    pub missing_servers: Vec<String>,
    /// The number of shards that had no copy.
    pub lost_shards: u64,
    /// The number of entries that have a copy, if they were counted.
    pub entries: Option<u64>,
    /// The ranges without a copy, in ascending order, with those of earlier recoveries whose loss was
    /// not accepted.
    pub lost_ranges: Vec<KeyRange>,
    /// The dump files with the entries of `lost_ranges` whose copy may be out of date. They include those of an
    /// interrupted call. The caller of [`recover_pool`] fills this in.
    pub export_files: Vec<PathBuf>,
    /// Requests for `lost_ranges` still fail in spite of `accept_loss`, since they may include keys that
    /// no earlier report has listed. Another call accepts them.
    pub is_acceptance_deferred: bool,
    /// The identity of the pool.
    pub pool_id: u64,
    /// The epoch of the last recovery that may have lost entries, or 0. It identifies `lost_ranges`.
    pub loss_epoch: u64,
}

/// Makes the pool that `addresses` lead to serve again from its surviving copies. A pool that has all
/// of its members and shards is not changed. Repeating an interrupted call resumes it.
///
/// Before it frees any node, it passes its configuration and the entries that it can neither keep nor prove obsolete
/// to `export`, in one or more calls. That must store them durably. Each list is in key order, and a key with several values is in several.
pub async fn recover_pool(
    fabric: &Rc<Fabric>,
    addresses: &[String],
    options: RecoveryOptions,
    export: impl Fn(&Configuration, &[Entries]) -> Result<(), String>,
) -> Result<RecoveryReport, RecoveryError> {
    fabric.enable_flow_control();
    let recovery = Recovery::new(fabric, addresses, options.force, options.accept_loss);
    let inspect = async |survivors: &Survivors| {
        let record = read_loss_record(fabric, survivors).await?;
        Ok((survivors.get_damage(), survivors.get_configuration().clone(), record))
    };
    let (damage, configuration, record) = recovery.inspect_pool(inspect).await?;
    let mut lost_ranges = record.decode_ranges();
    refresh_clock(fabric).await;
    let mut report = RecoveryReport {
        refusal: damage.risk.filter(|risk| !recovery.accepts_risk(risk)),
        missing_servers: damage.missing_servers,
        lost_shards: damage.lost_shard_count,
        pool_id: configuration.pool_id,
        ..RecoveryReport::default()
    };
    if report.refusal.is_some() {
        let nodes = recovery.preview_pool(async |it| survey_pool(fabric, it, false).await).await?;
        // The pool may be in use, so the survey can have met a leaf both before and after its split.
        if let Ok(survey) = nodes.select_nodes(fabric) {
            (report.entries, lost_ranges) = (Some(survey.entry_count), survey.lost_ranges);
        }
    } else if !report.missing_servers.is_empty()
        || configuration.is_recovering()
        || options.accept_loss && configuration.loss_record.is_some()
    {
        recovery.acquire_pool().await?;
        let get_configuration = async |it: &Survivors| Ok(it.get_configuration().clone());
        let configuration = recovery.run_exclusively(get_configuration).await?;
        // A salvage follows a new loss, or a recovery that was interrupted before its report.
        let is_list_outdated = configuration.loss_record.is_some() && configuration.needs_salvage();
        report.is_acceptance_deferred = options.accept_loss && !options.force && is_list_outdated;
        let accepts_loss = options.accept_loss && !report.is_acceptance_deferred;
        let export =
            |layers: &[Entries]| export(&configuration, layers).map_err(RecoveryError::Export);
        let repair = |records_loss| {
            repair_pool(fabric, &recovery, &configuration, export, accepts_loss, records_loss)
        };
        (report.entries, lost_ranges) = match repair(true).await {
            Err(RecoveryError::PoolFull) if accepts_loss => repair(false).await,
            result => result,
        }?;
    }
    report.loss_epoch = recovery.get_salvage_epoch().0;
    report.lost_ranges = lost_ranges.get_spans().iter().map(convert_span).collect();
    Ok(report)
}

pub(crate) fn convert_span(Span { low, high }: &Span) -> KeyRange {
    let mut high = high.clone();
    // The span of a single key ends at that key and a zero byte, which can be too long for a request.
    if high.len() > MAX_KEY_BYTES {
        let last_index = high[..MAX_KEY_BYTES].iter().rposition(|&byte| byte < u8::MAX);
        high.truncate(last_index.map_or(0, |index| index + 1));
        last_index.inspect(|&index| high[index] += 1);
    }
    let end = if high.is_empty() { Bound::Unbounded } else { Bound::Excluded(high) };
    KeyRange { start: Bound::Included(low.clone()), end }
}

async fn read_loss_record(
    fabric: &Fabric,
    survivors: &Survivors,
) -> Result<StoredRecord, RecoveryError> {
    let read_node = async |node| survivors.read_nodes(node, 1).await;
    Ok(read_record(fabric, survivors.get_configuration(), read_node).await?)
}

/// Finishes a recovery that owns the pool. Returns the entry count, if it has rebuilt the tree, and
/// the lost ranges. Without `records_loss` it needs fewer nodes, but only its log survives an interruption.
async fn repair_pool(
    fabric: &Fabric,
    recovery: &Recovery,
    configuration: &Configuration,
    export: impl Fn(&[Entries]) -> Result<(), RecoveryError>,
    accepts_loss: bool,
    records_loss: bool,
) -> Result<(Option<u64>, LostRanges), RecoveryError> {
    if !configuration.needs_salvage() {
        let record =
            recovery.run_exclusively(async |it| read_loss_record(fabric, it).await).await?;
        finish_recovery(recovery, configuration.loss_record, &record.pointers, accepts_loss)
            .await?;
        return Ok((None, record.decode_ranges()));
    }

    tracing::info!("reading all surviving nodes");
    let nodes = recovery.run_exclusively(async |it| survey_pool(fabric, it, true).await).await?;
    let survey = nodes.select_nodes(fabric)?;
    export_entries(fabric, recovery, &survey, export).await?;
    let Survey {
        mut tables,
        leaves,
        uncontested,
        unlinked,
        old_record,
        lost_ranges,
        entry_count,
        ..
    } = survey;
    let free_unlinked = async |survivors: &Survivors| {
        // The inner nodes prove that claimed leaves are linked, until the tables say so.
        tables.write_changes(survivors).await?;
        tables.free_nodes(survivors, &unlinked).await
    };
    run_step(fabric, recovery, free_unlinked).await?;

    if accepts_loss {
        log_lost_ranges(&lost_ranges);
    }
    let (mut record, mut record_pointers) = (None, Vec::new());
    if records_loss {
        tables.collect_free_nodes(configuration);
        let images = encode_loss_record(&configuration.checksum_key, &mut tables, &lost_ranges)?;
        let write_record = async |survivors: &Survivors| {
            tables.write_changes(survivors).await?;
            write_images(survivors, &images).await
        };
        run_step(fabric, recovery, write_record).await?;
        record_pointers.extend(images.iter().map(|(pointer, _)| *pointer));
        let range_count = lost_ranges.get_spans().len() as u64;
        record =
            images.first().map(|(head, _)| LossRecord { head_word: head.to_word(), range_count });
    }
    // Once the lost ranges have leaves, only the record tells them from empty ranges.
    let is_deferred = fabric.has_bug(SeededBug("record-loss-after-rebuild"));
    refresh_clock(fabric).await;
    recovery.commit_progress(record.filter(|_| !is_deferred), false).await?;
    uncontested.into_iter().for_each(|pointer| tables.mark_linked(pointer));
    recovery.run_exclusively(async |it| tables.free_nodes(it, &old_record).await).await?;

    tracing::info!(entry_count, leaf_count = leaves.len(), "rebuilding the tree");
    tables.collect_free_nodes(configuration);
    let mut builder = Builder::new(&configuration.checksum_key, &mut tables, 2 * leaves.len() + 1);
    run_step(fabric, recovery, async |it| builder.link_leaves(it, &leaves).await).await?;
    let mut children = builder.level;
    drop(leaves);
    for plan in plan_inner_levels(&children, tables.collect_free_nodes(configuration)) {
        let mut builder =
            Builder::new(&configuration.checksum_key, &mut tables, plan.parents.len());
        let write_parents =
            async |it: &Survivors| builder.write_parents(it, &children, &plan).await;
        run_step(fabric, recovery, write_parents).await?;
        children = builder.level;
    }
    refresh_clock(fabric).await;
    finish_recovery(recovery, record, &record_pointers, accepts_loss).await?;
    Ok((Some(entry_count), lost_ranges))
}

async fn export_entries(
    fabric: &Fabric,
    recovery: &Recovery,
    Survey { exported, gaps, .. }: &Survey,
    export: impl Fn(&[Entries]) -> Result<(), RecoveryError>,
) -> Result<(), RecoveryError> {
    for leaves in exported {
        if leaves.is_empty() || fabric.has_bug(SeededBug("salvage-without-export")) {
            return export(&[]);
        }
        let read_values = async |it: &Survivors| ExportedValues::read(it, leaves, gaps).await;
        let values = run_step(fabric, recovery, read_values).await?;
        fabric.count_event("salvage_exported");
        export(&values.split_layers())?;
    }
    Ok(())
}

/// Lets sessions start again. With `accepts_loss` it frees `record`, whose nodes are at `record_pointers`.
async fn finish_recovery(
    recovery: &Recovery,
    record: Option<LossRecord>,
    record_pointers: &[Pointer],
    accepts_loss: bool,
) -> Result<(), RecoveryError> {
    if accepts_loss {
        recovery.run_exclusively(async |it| Tables::free_record(it, record_pointers).await).await?;
    }
    recovery.commit_progress(record.filter(|_| !accepts_loss), true).await
}

/// The caller gets its report only after the pool has forgotten these ranges, and may fail in between.
fn log_lost_ranges(lost_ranges: &LostRanges) {
    for Span { low, high } in lost_ranges.get_spans() {
        let (from, before) = (low.escape_ascii(), high.escape_ascii());
        tracing::info!("giving up the keys from \"{from}\" before \"{before}\"");
    }
}

/// Runs `work` under a new lease, after a computation of any duration.
async fn run_step<T>(
    fabric: &Fabric,
    recovery: &Recovery,
    work: impl AsyncFnOnce(&Survivors) -> Result<T, RecoveryError>,
) -> Result<T, RecoveryError> {
    refresh_clock(fabric).await;
    recovery.run_exclusively(work).await
}

/// The clock of `fabric` advances only between polls. A timeout that started in the poll of a long
/// computation would count that computation, and expire at once.
async fn refresh_clock(fabric: &Fabric) {
    if !fabric.has_bug(SeededBug("recover-with-stale-clock")) {
        fabric.sleep(Duration::from_nanos(1)).await;
    }
}

/// Allocates the nodes of a record, and returns their images, with the head first.
fn encode_loss_record(
    checksum_key: &ChecksumKey,
    tables: &mut Tables,
    lost_ranges: &LostRanges,
) -> Result<Vec<(Pointer, Vec<u8>)>, RecoveryError> {
    let (chunks, mut pointers) = (lost_ranges.encode_chunks(), Vec::new());
    for _ in &chunks {
        let pointer = tables.claim_node()?;
        tables.mark_linked(pointer);
        pointers.push(pointer);
    }
    Ok(encode_record_nodes(checksum_key, &pointers, &chunks))
}

async fn write_images(
    survivors: &Survivors,
    images: &[(Pointer, Vec<u8>)],
) -> Result<(), RecoveryError> {
    let writes = images.iter().map(|(pointer, image)| survivors.write_node(pointer.node, image));
    Ok(stream::iter(writes).buffer_unordered(CONCURRENCY).try_collect().await?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::key::join_key;

    #[test]
    fn the_range_of_a_lost_key_of_the_largest_length_ends_at_the_next_valid_key() {
        for (prefix, filler, expected_end) in [
            (&[7][..], 7, Some([&[7; 255][..], &[8]].concat())),
            (&[1, 2], u8::MAX, Some(vec![1, 3])),
            (&[], u8::MAX, None),
        ] {
            let low = join_key(prefix, &vec![filler; MAX_KEY_BYTES - prefix.len()]);
            let range = convert_span(&Span { high: join_key(&low, &[0]), low });
            let end = expected_end.map_or(Bound::Unbounded, |key| Bound::Excluded(key.into()));
            assert_eq!(range.end, end);
        }
    }
}
