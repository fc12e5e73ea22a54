//! The time of the latest dump, which each member stores.
//!
//! A dump takes a time above all stored ones, so the times of dumps increase whatever the clocks say. A member
//! that has the time of a dump also has every write that was acknowledged before that dump began. A server gets
//! the time with its admission, unless an earlier release admits it.

use std::rc::Rc;

use farleaf_fabric::Link;
use futures::future::try_join_all;

use super::error::JoinError;
use super::lease::Lease;
use super::metadata::{DUMP_TIME_WORD, read_word, wait_for_verb};

impl Lease {
    /// Returns the latest time that a member has, or 0.
    pub async fn read_dump_time(&self) -> Result<u64, JoinError> {
        let reads = self.links.iter().map(|link| read_word(link, DUMP_TIME_WORD));
        Ok(try_join_all(reads).await?.into_iter().max().unwrap_or(0))
    }

    /// Stores `time_ms` on each member that has an earlier time.
    pub async fn raise_dump_time(&self, time_ms: u64) -> Result<(), JoinError> {
        let raise_word = async |link: &Rc<Link>| {
            let mut expected = 0;
            while expected < time_ms {
                let swap = link.compare_and_swap(DUMP_TIME_WORD, expected, time_ms);
                let previous = wait_for_verb(link, swap).await?.get_word(0);
                expected = if previous == expected { time_ms } else { previous };
            }
            Ok(())
        };
        try_join_all(self.links.iter().map(raise_word)).await.map(drop)
    }
}
