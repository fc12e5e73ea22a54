//! Calls that must end, and the end of a client.

use std::cell::RefCell;
use std::thread;
use std::time::Duration;

use futures::executor::block_on;

use crate::*;

/// Writes a key when its thread exits.
struct FinalWriter(Client);

impl Drop for FinalWriter {
    fn drop(&mut self) {
        self.0.put("final", "value").unwrap();
    }
}

#[test]
fn a_blocking_client_works_in_the_destructor_of_a_thread_local() {
    thread_local!(static WRITER: RefCell<Option<FinalWriter>> = const { RefCell::new(None) });
    let cluster = TestCluster::start();
    let client = connect_client(&cluster.get_options());
    let use_client = move || {
        WRITER.set(Some(FinalWriter(client)));
        WRITER.with_borrow(|writer| writer.as_ref().unwrap().0.put("key", "value").unwrap());
    };
    thread::spawn(use_client).join().unwrap();
    assert_pool_is_clean(&cluster, 2);
}

#[test]
fn a_bulk_delete_ends_while_inserts_add_parents_to_its_range() {
    let cluster = start_cluster(64);
    let options =
        cluster.get_options().with_max_node_entries(4).with_timeout(Duration::from_secs(60));
    let (writer, deleter) = (connect_client(&options), connect_client(&options.with_threads(2)));
    let insert_batch = |number: u64| {
        let keys = (200 * number..200 * (number + 1)).map(u64::to_be_bytes);
        writer.bulk_load(keys.map(|key| (key, ""))).unwrap();
    };
    insert_batch(0);
    // The caller of the delete is slower than the inserts: they add 12 parents before each of its polls.
    let mut deletion = std::pin::pin!(deleter.as_async().bulk_delete(..));
    let mut batch_count = 1;
    let deleted_count = block_on(std::future::poll_fn(|context| {
        assert!(batch_count < 200, "the delete follows the inserts");
        insert_batch(batch_count);
        batch_count += 1;
        deletion.as_mut().poll(context)
    }));
    assert!(deleted_count.unwrap() >= 200);
}
