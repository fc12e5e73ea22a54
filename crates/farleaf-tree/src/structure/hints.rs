//! Replacing the geometry and the directory in the downlink of a node that has a new layout.
//!
//! Both are hints, so an update may be late or lost. It joins the next commit of downlinks in its parent, or
//! gets a commit of its own after a delay.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{FormatLevel, Purpose};
use farleaf_pool::Priority;

use super::Structure;
use crate::entries::StoredValue;
use crate::format::image::Image;
use crate::format::node::{Child, Node, ROOT};
use crate::key::{Probe, copy_bytes};
use crate::locks::Guard;
use crate::request::Bytes;

/// A busy leaf causes at most one commit of its parent in this time.
const UPDATE_DELAY: Duration = Duration::from_millis(200);
const MAX_UPDATE_COUNT: usize = 1 << 14;

#[derive(Default)]
pub(super) struct HintUpdates {
    /// The new values of downlinks, by the level of the parent and the high fence of the child.
    values: RefCell<BTreeMap<(u8, Bytes), Vec<u8>>>,
    has_task: Cell<bool>,
}

impl HintUpdates {
    /// Removes the updates for the children of `parent`, and applies them. Returns whether one changed it.
    pub(super) fn apply_updates(&self, parent: &mut Node) -> bool {
        let (level, low, high) = (parent.level, copy_bytes(&parent.low), copy_bytes(&parent.high));
        let (mut values, mut has_changed) = (self.values.borrow_mut(), false);
        // The empty high fence, which stands for infinity, is the first of its level.
        let range = match high.is_empty() {
            true => (level, Bytes::new())..=(level + 1, Bytes::new()),
            false => (level, low.clone())..=(level, high.clone()),
        };
        let is_covered = |key: &(u8, Bytes), _: &mut _| {
            key.0 == level && Probe::below(&key.1).is_within(&low, &high)
        };
        for ((_, child_high), value) in values.extract_if(range, is_covered) {
            let index = parent.find_child(Probe::below(&child_high));
            let current = parent.get_child(index);
            if current.pointer == Child::decode(&value).pointer
                && !current.is_marked
                && parent.entries.get_value(index) != value
            {
                parent.entries.replace_value(index, StoredValue::from_inline(&value));
                has_changed = true;
            }
        }
        has_changed
    }
}

impl Structure {
    /// Returns the value of the downlink of the node of `guard`: its child, and its directory if it needs one.
    pub(super) fn encode_downlink(&self, guard: &Guard) -> Vec<u8> {
        let image = guard.get_image();
        let mut value = image.create_child(guard.get_state().pointer).encode().to_vec();
        // A pool that is restored densely has no space to spare.
        if self.session.get_format_level() >= FormatLevel::LEVEL_4
            && !self.worker.options.loads_densely
        {
            value.extend(image.create_directory());
        }
        value
    }

    /// Schedules the update of the downlink of a node whose new layout is about to be committed, if readers
    /// need it. `old_image` is the one that it replaces.
    pub(super) fn update_hint(
        self: &Rc<Self>,
        guard: &Guard,
        old_image: &Image,
        is_append: bool,
        has_split: bool,
    ) {
        let (node, state) = (&guard.node, guard.get_state());
        // The blocks of a tail that is being appended to change too often.
        let is_appended = || node.is_run_end() && (state.is_tail() || is_append);
        let [old, new] =
            [old_image, &guard.image].map(|it| it.create_child(state.pointer).geometry);
        // Each commit of an inner node has a new layout, which would cause one of every level above.
        let is_needed =
            has_split || node.level == 0 && (new != old || new.is_none() || node.is_run_end());
        if !is_needed || state.pointer == ROOT || node.is_frozen || is_appended() {
            return;
        }
        let mut values = self.hint_updates.values.borrow_mut();
        if values.len() < MAX_UPDATE_COUNT {
            values.insert((node.level + 1, copy_bytes(&node.high)), self.encode_downlink(guard));
        }
        if !self.hint_updates.has_task.replace(true) {
            self.spawner.spawn(Purpose::Downlink.instrument(self.clone().commit_hint_updates()));
        }
    }

    async fn commit_hint_updates(self: Rc<Self>) {
        let updates = &self.hint_updates;
        while !updates.values.borrow().is_empty() {
            self.fabric.sleep(UPDATE_DELAY).await;
            let keys: Vec<_> = updates.values.borrow().keys().cloned().collect();
            for key in keys.iter().filter(|key| updates.values.borrow().contains_key(key)) {
                self.commit_hint_update(key.0, &key.1).await;
                updates.values.borrow_mut().remove(key);
            }
        }
        updates.has_task.set(false);
    }

    /// Commits the updates for the parent at `level` of the node that ends at `high`.
    async fn commit_hint_update(self: &Rc<Self>, level: u8, high: &[u8]) {
        if !self.is_closing.get()
            && self.session.has_all_backups()
            && let Ok(mut parent) = self.lock_covering_node(level, Probe::below(high)).await
            && !parent.node.is_frozen
            && self.session.is_writable(parent.get_state().pointer.node)
            && self.hint_updates.apply_updates(&mut parent.node)
        {
            self.fabric.count_event("hint_updated");
            let (hint, overflow) = Default::default();
            _ = self.commit_node(&mut parent, &hint, Priority::Growth, overflow).await;
        }
    }
}
