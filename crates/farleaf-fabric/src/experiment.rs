//! Switches for experiments. `FARLEAF_EXPERIMENTS` is a comma-separated list of their names.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

static ENABLED_BITS: AtomicU64 = AtomicU64::new(0);

macro_rules! define_experiments {
    ($($variant:ident $name:literal,)*) => {
        /// An alternative design, or the removal of one optimization.
        #[derive(Clone, Copy)]
        #[allow(missing_docs)]
        pub enum Experiment {
            $($variant,)*
        }

        const NAMES: &[&str] = &[$($name,)*];
    };
}

define_experiments! {
    FaaRing "faa-ring",
    SharedRing "shared-ring",
    NoReadAhead "no-read-ahead",
    NoBufferReuse "no-buffer-reuse",
    CopyDelegatedWrites "copy-delegated-writes",
    NoRouteGroups "no-route-groups",
    NoReplyPrefetch "no-reply-prefetch",
    NoRequestPrefetch "no-request-prefetch",
    NoWordSearch "no-word-search",
    NoFixedEntryCopies "no-fixed-entry-copies",
    ValidateEveryBlock "validate-every-block",
    NoFenceHeads "no-fence-heads",
    NoFixedKeyCopies "no-fixed-key-copies",
    ReaderTasks "reader-tasks",
    NoTailVelocity "no-tail-velocity",
    MeasureEveryLeaf "measure-every-leaf",
    NoWidePrefixComparison "no-wide-prefix-comparison",
    NoAdjacentCopies "no-adjacent-copies",
    LinkEveryLookup "link-every-lookup",
    NoBulkPurge "no-bulk-purge",
    NoPagePrefetch "no-page-prefetch",
    NoFixedBulkCopies "no-fixed-bulk-copies",
    NoSettledRange "no-settled-range",
    OnePageChecker "one-page-checker",
    BatchedScanParts "batched-scan-parts",
    OneRestoreRange "one-restore-range",
    NoRestoreReservation "no-restore-reservation",
    SlowIsStalled "slow-is-stalled",
    NoSuccessor "no-successor",
    HandoffByCount "handoff-by-count",
    RandomSuccessor "random-successor",
    UnlockTails "unlock-tails",
    UnorderedRestart "unordered-restart",
    NoLinkWindow "no-link-window",
    NoPeakTimeout "no-peak-timeout",
    Silence600Ms "silence-600-ms",
    NoLockPolling "no-lock-polling",
    DirectAfter12Detours "direct-after-12-detours",
    ShortCommits "short-commits",
    NoCongestionLimit "no-congestion-limit",
    OrderedPreload "ordered-preload",
    EagerListings "eager-listings",
    FixedRecoveryTurns "fixed-recovery-turns",
    WholeLockLists "whole-lock-lists",
    FewCopies "few-copies",
    VoteAfterRejoin "vote-after-rejoin",
    SharedAdmission "shared-admission",
    LockBoundaryLeaves "lock-boundary-leaves",
}

impl Experiment {
    /// Returns whether `FARLEAF_EXPERIMENTS` names this experiment.
    #[inline(always)]
    pub fn is_enabled(self) -> bool {
        ENABLED_BITS.load(Relaxed) >> self as u32 & 1 == 1
    }

    /// Reads `FARLEAF_EXPERIMENTS`, in which names that start with `none` are ignored.
    pub(crate) fn read_environment() {
        Self::select_names(&std::env::var("FARLEAF_EXPERIMENTS").unwrap_or_default());
    }

    /// Enables exactly the experiments in the comma-separated `names`.
    pub fn select_names(names: &str) {
        let get_bit = |name| match NAMES.iter().position(|known| *known == name) {
            Some(index) => 1 << index,
            None => panic!("FARLEAF_EXPERIMENTS contains {name:?}, which is not in {NAMES:?}"),
        };
        let names = names.split(',').filter(|name| !name.is_empty() && !name.starts_with("none"));
        ENABLED_BITS.store(names.map(get_bit).fold(0, |bits, bit| bits | bit), Relaxed);
    }
}
