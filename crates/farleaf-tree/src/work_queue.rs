//! A queue by which a layer passes work to a higher one.

use std::cell::RefCell;

use farleaf_fabric::Notify;

/// One task drains it in every poll, so it holds no more than the items of that poll.
pub(crate) struct WorkQueue<T> {
    items: RefCell<Vec<T>>,
    item_added: Notify,
}

impl<T> WorkQueue<T> {
    pub(crate) fn new() -> Self {
        Self { items: RefCell::default(), item_added: Notify::default() }
    }

    #[cold]
    pub(crate) fn add_item(&self, item: T) {
        self.items.borrow_mut().push(item);
        self.item_added.notify_all();
    }

    /// Waits for an item, and removes all of them.
    pub(crate) async fn take_items(&self) -> Vec<T> {
        self.item_added.wait_until(|| !self.items.borrow().is_empty()).await;
        self.items.take()
    }
}
