//! Many workers, on a fast and on a slow network. `--scale 1000` runs the same with a thousand.

use std::time::Duration;

use farleaf_sim::run_at_scale;

#[test]
fn the_frames_of_a_worker_do_not_grow_with_the_number_of_workers() {
    for round_trip in [Duration::from_micros(2), Duration::from_millis(5)] {
        let [few, many] = [20, 120].map(|worker_count| run_at_scale(worker_count, round_trip));
        for (few, many) in few.iter().zip(many) {
            assert!(many.frames_per_worker <= 3 * few.frames_per_worker, "{few:?}, {many:?}");
        }
    }
}
