//! Makes a pool serve again after shards have lost all of their copies.
//!
//! 1. [`survey`] reads every allocated node, and [`selection`] finds the leaves that stay.
//! 2. The entries of other leaves that are not provably obsolete go to a durable [`export`].
//! 3. All nodes that do not stay are freed, including the inner nodes.
//! 4. The key ranges without a current leaf are recorded in the pool.
//! 5. [`rebuild`] gives each gap an empty leaf, and writes the [`inner_levels`] anew.
//!
//! No session runs meanwhile. After a crash at any point, another run finds the same leaves and the
//! same lost ranges. A run that accepts their loss does none of these steps, and only frees the record.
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

use farleaf_fabric::{Fabric, FormatLevel, SeededBug};
use farleaf_membership::{
    Configuration, LossRecord, Recovery, RecoveryError, RecoveryRisk, Survivors,
};
use farleaf_pool::layout::Pointer;
use futures::{StreamExt, TryStreamExt, stream};

use self::export::ExportedValues;
use self::inner_levels::plan_inner_levels;
use self::rebuild::Builder;
use self::survey::{Survey, survey_pool};
use self::tables::Tables;
use crate::entries::Entries;
use crate::format::node::ROOT;
use crate::lost_ranges::{
    LossList, StoredRecord, encode_record_nodes, get_record_chunk_bytes, read_record,
};
use crate::request::{KeyRange, Span};

/// The number of nodes that are read or written at a time.
const CONCURRENCY: usize = 256;

/// What [`recover_pool`] may give up. By default it gives up nothing that could still be saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RecoveryOptions {
    /// Recover in spite of a [`RecoveryRisk`], unless the pool may then serve old data.
    pub force: bool,
    /// Without `force`, make the ranges usable that an earlier recovery has listed as lost, and refuse if more may
    /// be lost. With `force`, serve data that may be old instead, and accept no range.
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
    /// The dump files with the entries of `lost_ranges` whose copy may be out of date. They include those of
    /// earlier calls. The caller of [`recover_pool`] fills this in.
    pub export_files: Vec<PathBuf>,
    /// Requests for `lost_ranges` still fail in spite of `accept_loss`, since only a call without `force` that
    /// follows their listing accepts them.
    pub is_acceptance_deferred: bool,
    /// Whether a restore has exclusive use of the pool, so that it serves no key.
    pub is_restoring: bool,
    /// The number of shards that take no writes, if that is known. The caller of [`recover_pool`] fills this in.
    pub shards_without_backup: Option<u64>,
    /// No recovery that began with a lower `loss_epoch` has exported entries of `lost_ranges`.
    pub first_export_epoch: u64,
    /// The identity of the pool.
    pub pool_id: u64,
    /// The epoch of the last recovery that may have lost entries, or 0. It identifies `lost_ranges`.
    pub loss_epoch: u64,
}

/// Makes the pool that `addresses` lead to serve again from its surviving copies. A pool that has all
/// of its members and shards is changed only by the acceptance of a loss. Repeating an interrupted call resumes it.
///
/// Before it frees any node, it passes its configuration and the entries that it can neither keep nor prove obsolete
/// to `export`, in one or more calls. That must store them durably. Each list is in key order, and a key with several values is in several.
///
/// If the list of an earlier loss is lost too, `read_list_copy` may return what [`PoolHistory::loss_record`](crate::PoolHistory::loss_record)
/// had for the same pool, loss epoch and record. Otherwise every key counts as lost.
pub async fn recover_pool(
    fabric: &Rc<Fabric>,
    addresses: &[String],
    options: RecoveryOptions,
    export: impl Fn(&Configuration, &[Entries]) -> Result<(), String>,
    read_list_copy: impl Fn(&Configuration) -> Option<Vec<u8>>,
) -> Result<RecoveryReport, RecoveryError> {
    fabric.enable_flow_control();
    let recovery = Recovery::new(fabric, addresses, options.force, options.accept_loss);
    let inspect = async |survivors: &Survivors| {
        let record = read_loss_record(fabric, survivors).await?;
        let (damage, refusal) = (survivors.get_damage(), recovery.find_refusal(survivors));
        Ok((damage, refusal, survivors.get_configuration().clone(), record))
    };
    let (damage, refusal, configuration, record) =
        recovery.repeat_step(async || recovery.inspect_pool(inspect).await).await?;
    let mut loss_list = record.decode_list(|| None);
    refresh_clock(fabric).await;
    let needs_repair =
        recovery.accepts_lost_ranges() && loss_list.has_outdated_repair(&configuration);
    let mut report = RecoveryReport {
        refusal: refusal.or(needs_repair.then_some(RecoveryRisk::UnfinishedRepair)),
        missing_servers: damage.missing_servers,
        lost_shards: damage.lost_shard_count,
        pool_id: configuration.pool_id,
        is_restoring: configuration.restore.phase.get_owner().is_some(),
        ..RecoveryReport::default()
    };
    let mut is_accepted = false;
    if let Some(refusal) = &report.refusal {
        if *refusal != RecoveryRisk::UnfinishedRepair {
            let survey = async |it: &Survivors| survey_pool(fabric, it, false).await;
            let nodes = recovery.repeat_step(async || recovery.preview_pool(survey).await);
            // The pool may be in use, so the survey can have met a leaf both before and after its split.
            if let Ok(survey) = nodes.await?.select_nodes(fabric, || read_list_copy(&configuration))
            {
                (report.entries, loss_list) = (Some(survey.entry_count), survey.loss_list);
            }
        }
    } else if !report.missing_servers.is_empty()
        || configuration.is_recovering()
        || recovery.accepts_lost_ranges() && configuration.loss_record.is_some()
    {
        recovery.acquire_pool().await?;
        let get_configuration = async |it: &Survivors| Ok(it.get_configuration().clone());
        let read_configuration = async || recovery.run_exclusively(get_configuration).await;
        let acquired = recovery.repeat_step(read_configuration).await?;
        if acquired.needs_salvage() {
            let export =
                |layers: &[Entries]| export(&acquired, layers).map_err(RecoveryError::Export);
            let run_salvage = async || {
                // An interrupted salvage may have replaced the loss record.
                let latest = recovery.get_configuration();
                let salvage = |max_record_nodes| {
                    salvage_pool(
                        fabric,
                        &recovery,
                        &latest,
                        export,
                        &read_list_copy,
                        max_record_nodes,
                    )
                };
                match salvage(usize::MAX).await {
                    Err(RecoveryError::PoolFull) => salvage(0).await,
                    result => result,
                }
            };
            let entry_count;
            (entry_count, loss_list) = recovery.repeat_step(run_salvage).await?;
            report.entries = Some(entry_count);
        } else {
            // Another recovery may have replaced the list since this one began.
            is_accepted =
                recovery.accepts_lost_ranges() && acquired.loss_record == configuration.loss_record;
            loss_list = release_pool(fabric, &recovery, acquired.loss_record, is_accepted).await?;
        }
    }
    report.loss_epoch = recovery.get_configuration().salvage_epoch.0;
    report.first_export_epoch = loss_list.first_epoch;
    report.lost_ranges = loss_list.merge_classes().get_spans().iter().map(convert_span).collect();
    report.is_acceptance_deferred = options.accept_loss
        && report.refusal.is_none()
        && !is_accepted
        && !report.lost_ranges.is_empty();
    Ok(report)
}

pub(crate) fn convert_span(Span { low, high }: &Span) -> KeyRange {
    let end = if high.is_empty() { Bound::Unbounded } else { Bound::Excluded(high.clone()) };
    KeyRange { start: Bound::Included(low.clone()), end }
}

async fn read_loss_record(
    fabric: &Fabric,
    survivors: &Survivors,
) -> Result<StoredRecord, RecoveryError> {
    let read_node = async |node| survivors.read_nodes(node, 1).await;
    Ok(read_record(fabric, survivors.get_configuration(), read_node).await?)
}

/// Lets sessions start again in a pool that needs no salvage, and returns the list of `record`. With `is_accepted`
/// it frees that record.
async fn release_pool(
    fabric: &Fabric,
    recovery: &Recovery,
    record: Option<LossRecord>,
    is_accepted: bool,
) -> Result<LossList, RecoveryError> {
    let read_list = async |it: &Survivors| read_loss_record(fabric, it).await;
    let stored = recovery.repeat_step(async || recovery.run_exclusively(read_list).await).await?;
    if is_accepted {
        let free_list = async |it: &Survivors| Tables::free_record(it, &stored.pointers).await;
        recovery.repeat_step(async || recovery.run_exclusively(free_list).await).await?;
    }
    recovery.commit_progress(record.filter(|_| !is_accepted), true).await?;
    Ok(stored.decode_list(|| None))
}

/// Rebuilds the tree of a pool that `recovery` owns, and lets sessions start again. Returns the entry count and the
/// recorded list, which takes at most `max_record_nodes`.
async fn salvage_pool(
    fabric: &Fabric,
    recovery: &Recovery,
    configuration: &Configuration,
    export: impl Fn(&[Entries]) -> Result<(), RecoveryError>,
    read_list_copy: impl Fn(&Configuration) -> Option<Vec<u8>>,
    max_record_nodes: usize,
) -> Result<(u64, LossList), RecoveryError> {
    tracing::info!("reading all surviving nodes");
    let nodes = recovery.run_exclusively(async |it| survey_pool(fabric, it, true).await).await?;
    let survey = nodes.select_nodes(fabric, || read_list_copy(configuration))?;
    export_entries(fabric, recovery, &survey, export).await?;
    let Survey {
        mut tables,
        leaves,
        uncontested,
        unlinked,
        old_record,
        gap_count,
        mut loss_list,
        entry_count,
        ..
    } = survey;
    if configuration.loss_record.is_none() {
        loss_list.first_epoch = configuration.salvage_epoch.0;
        loss_list.session_epoch = configuration.get_last_session_epoch(false).0;
        loss_list.has_verified_survivors = recovery.has_verified_survivors();
    }
    let free_unlinked = async |survivors: &Survivors| {
        survivors.replicate_dump_time().await?;
        // The inner nodes prove that claimed leaves are linked, until the tables say so.
        tables.write_changes(survivors).await?;
        tables.free_nodes(survivors, &unlinked).await
    };
    run_step(fabric, recovery, free_unlinked).await?;

    // The leaves for the gaps can also take the nodes of the old record.
    let free_count = tables.collect_free_nodes(configuration);
    let spare_count = (free_count + old_record.len()).saturating_sub(gap_count);
    let has_room = !fabric.has_bug(SeededBug("no-room-for-loss-record"));
    let max_record_nodes =
        if has_room { max_record_nodes.min(free_count).min(spare_count) } else { 0 };
    let (record, images, loss_list) =
        encode_loss_record(configuration, &mut tables, &loss_list, max_record_nodes)?;
    let write_record = async |survivors: &Survivors| {
        tables.write_changes(survivors).await?;
        write_images(survivors, &images).await
    };
    run_step(fabric, recovery, write_record).await?;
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
    recovery.commit_progress(record, true).await?;
    Ok((entry_count, loss_list))
}

async fn export_entries(
    fabric: &Fabric,
    recovery: &Recovery,
    Survey { exported, exported_ranges, .. }: &Survey,
    export: impl Fn(&[Entries]) -> Result<(), RecoveryError>,
) -> Result<(), RecoveryError> {
    for leaves in exported {
        if leaves.is_empty() || fabric.has_bug(SeededBug("salvage-without-export")) {
            return export(&[]);
        }
        let read_values =
            async |it: &Survivors| ExportedValues::read(it, leaves, exported_ranges).await;
        let values = run_step(fabric, recovery, read_values).await?;
        fabric.count_event("salvage_exported");
        export(&values.split_layers())?;
    }
    Ok(())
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

type Images = Vec<(Pointer, Vec<u8>)>;

/// Allocates at most `max_node_count` nodes for a record of `list`. Returns it with its images and with the list
/// that it holds, which has more keys if `list` does not fit.
fn encode_loss_record(
    Configuration { checksum_key, level, .. }: &Configuration,
    tables: &mut Tables,
    list: &LossList,
    max_node_count: usize,
) -> Result<(Option<LossRecord>, Images, LossList), RecoveryError> {
    let max_bytes = max_node_count * get_record_chunk_bytes();
    let Some(bytes) = list.encode_within(max_bytes, *level >= FormatLevel::LEVEL_5) else {
        // The root is no node of a record, so readers take the head for lost, and with it every key.
        let record = LossRecord { head_word: ROOT.to_word(), range_count: 1 };
        return Ok((Some(record), Images::new(), LossList::create_total()));
    };
    let (chunks, mut pointers) = (Vec::from_iter(bytes.chunks(get_record_chunk_bytes())), vec![]);
    for _ in &chunks {
        let pointer = tables.claim_node()?;
        tables.mark_linked(pointer);
        pointers.push(pointer);
    }
    let list = LossList::decode(&bytes);
    let range_count = list.merge_classes().get_spans().len() as u64;
    let record = pointers.first().map(|head| LossRecord { head_word: head.to_word(), range_count });
    Ok((record, encode_record_nodes(checksum_key, &pointers, &chunks), list))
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
    use crate::lost_ranges::{LostRanges, create_key_span};
    use crate::request::MAX_KEY_BYTES;

    #[test]
    fn the_range_of_a_lost_key_of_the_largest_length_ends_at_the_next_valid_key() {
        for (prefix, filler, expected_end) in [
            (&[7][..], 7, Some([&[7; 255][..], &[8]].concat())),
            (&[1, 2], u8::MAX, Some(vec![1, 3])),
            (&[], u8::MAX, None),
        ] {
            let low = join_key(prefix, &vec![filler; MAX_KEY_BYTES - prefix.len()]);
            let ranges = LostRanges::from_spans(vec![create_key_span(&low)]);
            let range = convert_span(&ranges.get_spans()[0]);
            let end = expected_end.map_or(Bound::Unbounded, |key| Bound::Excluded(key.into()));
            assert_eq!(range.end, end);
        }
    }
}
