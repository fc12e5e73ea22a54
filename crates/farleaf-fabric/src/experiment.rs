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
}

impl Experiment {
    /// Returns whether `FARLEAF_EXPERIMENTS` names this experiment.
    #[inline(always)]
    pub fn is_enabled(self) -> bool {
        ENABLED_BITS.load(Relaxed) >> self as u32 & 1 == 1
    }

    /// Reads `FARLEAF_EXPERIMENTS`, in which `none` is ignored.
    pub(crate) fn read_environment() {
        let names = std::env::var("FARLEAF_EXPERIMENTS").unwrap_or_default();
        let get_bit = |name| match NAMES.iter().position(|known| *known == name) {
            Some(index) => 1 << index,
            None => panic!("FARLEAF_EXPERIMENTS contains {name:?}, which is not in {NAMES:?}"),
        };
        let names = names.split(',').filter(|name| !["", "none"].contains(name));
        ENABLED_BITS.store(names.map(get_bit).fold(0, |bits, bit| bits | bit), Relaxed);
    }
}
