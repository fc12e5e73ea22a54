//! A timing wheel: a queue by time with constant cost per event.

use std::collections::BTreeMap;

const BUCKET_COUNT: i64 = 256;
/// Events beyond the wheel wait in groups of this many buckets.
const GROUP_BUCKETS: i64 = BUCKET_COUNT / 4;
/// This many groups are in a ring, which is faster than a search. Thousands of slow depots fill them all.
const GROUP_COUNT: i64 = 1024;
/// [`Wheel::get_next_time`] inspects this many buckets.
const LOOKAHEAD_BUCKETS: i64 = 4;

/// Events by time. Those within one bucket have no order.
pub(crate) struct Wheel<T> {
    origin: f64,
    buckets_per_second: f64,
    /// The earliest bucket that may hold an event. It also takes the events that precede it.
    current: i64,
    buckets: Vec<Vec<(f64, T)>>,
    groups: Vec<Vec<(f64, T)>>,
    /// The groups that were beyond that ring when they got an event.
    distant: BTreeMap<i64, Vec<(f64, T)>>,
}

impl<T: Copy> Wheel<T> {
    pub(crate) fn new(origin: f64, buckets_per_second: f64) -> Self {
        let [buckets, groups] = [BUCKET_COUNT, GROUP_COUNT].map(|it| vec![Vec::new(); it as usize]);
        Self { origin, buckets_per_second, current: 0, buckets, groups, distant: BTreeMap::new() }
    }

    #[inline]
    fn locate_bucket(&self, time: f64) -> i64 {
        (((time - self.origin) * self.buckets_per_second) as i64).max(self.current)
    }

    #[inline(always)]
    pub(crate) fn push(&mut self, time: f64, event: T) {
        let bucket = self.locate_bucket(time);
        if bucket - self.current < BUCKET_COUNT {
            self.buckets[bucket as usize % BUCKET_COUNT as usize].push((time, event));
        } else {
            self.get_distant_group(bucket).push((time, event));
        }
    }

    #[inline(never)]
    fn get_distant_group(&mut self, bucket: i64) -> &mut Vec<(f64, T)> {
        match bucket / GROUP_BUCKETS {
            group if group - self.current / GROUP_BUCKETS < GROUP_COUNT => {
                &mut self.groups[(group % GROUP_COUNT) as usize]
            }
            group => self.distant.entry(group).or_default(),
        }
    }

    /// Moves the events whose time is below `end` to `events`. Returns whether `events` has any.
    #[inline]
    pub(crate) fn take_before(&mut self, end: f64, events: &mut Vec<(f64, T)>) -> bool {
        let last = self.locate_bucket(end);
        while self.current < last {
            events.append(&mut self.buckets[self.current as usize % BUCKET_COUNT as usize]);
            self.current += 1;
            if self.current % GROUP_BUCKETS == 0 {
                let group = (self.current + BUCKET_COUNT) / GROUP_BUCKETS - 1;
                let later = std::mem::take(&mut self.groups[(group % GROUP_COUNT) as usize]);
                for (time, event) in self.distant.remove(&group).into_iter().flatten().chain(later)
                {
                    self.push(time, event);
                }
            }
        }
        // A partition without branches: each event is stored on both sides, and counted on one.
        let bucket = &mut self.buckets[last as usize % BUCKET_COUNT as usize];
        let (mut taken_count, mut kept_count) = (events.len(), 0);
        events.extend_from_slice(bucket);
        for position in 0..bucket.len() {
            let event = bucket[position];
            (events[taken_count], bucket[kept_count]) = (event, event);
            taken_count += usize::from(event.0 < end);
            kept_count += usize::from(event.0 >= end);
        }
        events.truncate(taken_count);
        bucket.truncate(kept_count);
        taken_count > 0
    }

    /// Returns the time of the earliest event, or an earlier time if that event is not near.
    pub(crate) fn get_next_time(&self) -> f64 {
        let end = self.current + LOOKAHEAD_BUCKETS;
        let get_earliest = |bucket: i64| {
            let events = &self.buckets[bucket as usize % BUCKET_COUNT as usize];
            events.iter().map(|(time, _)| *time).reduce(f64::min)
        };
        let earliest = (self.current..end).find_map(get_earliest);
        earliest.unwrap_or(self.origin + end as f64 / self.buckets_per_second)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash::HashStream;

    #[test]
    fn each_event_is_popped_in_the_interval_of_its_time() {
        let mut wheel = Wheel::new(5.0, 1000.0);
        let get_time = |index| HashStream::new(0, index).get_fraction(0) * 100.0;
        (0..20_000).for_each(|index| wheel.push(get_time(index), index));
        let (mut start, mut popped_count) = (0.0, 0);
        for end in (0..3000).map(|index| 5.0 + f64::from(index) * 0.037) {
            let (next_time, mut events) = (wheel.get_next_time(), Vec::new());
            wheel.take_before(end, &mut events);
            for (time, index) in events {
                assert!(time == get_time(index) && (start..end).contains(&time));
                assert!(next_time <= time);
                popped_count += 1;
            }
            start = end;
        }
        assert_eq!(popped_count, 20_000);
    }
}
