//! Finds the groups of lost shards that a recovery would keep, and changes nothing.

use std::collections::BTreeMap;
use std::rc::Rc;

use farleaf_fabric::Link;
use farleaf_layout::table::Table;
use farleaf_layout::{GROUP_NODES, NodeId};
use futures::future::try_join_all;

use super::{FormerCopies, Sources, find_source};
use crate::configuration::{Configuration, Replica};
use crate::copy::get_group_marker;
use crate::error::JoinError;
use crate::lease::PartialLease;
use crate::metadata::read_word;

/// The copy of one group on an incomplete replica or on a former member.
pub(crate) struct GroupSource {
    pub(crate) link: Rc<Link>,
    pub(crate) extent: u32,
    /// The table that a restoration would write in place of the stored one.
    pub(crate) table: Option<Table>,
}

/// By table.
pub(crate) type GroupSources = BTreeMap<NodeId, GroupSource>;

impl FormerCopies {
    /// Runs `work` with the copied groups of the shards that have no entry in `complete_replicas`.
    pub(crate) async fn run_with_groups<T>(
        &self,
        lease: &PartialLease,
        complete_replicas: &[Option<Replica>],
        work: impl AsyncFnOnce(GroupSources) -> T,
    ) -> Result<T, JoinError> {
        let find_and_run = async |sources: &Sources| {
            let mut groups = GroupSources::new();
            for shard in (0..complete_replicas.len()).filter(|&it| complete_replicas[it].is_none())
            {
                groups.extend(self.find_groups(lease, sources, shard).await?);
            }
            Ok(work(groups).await)
        };
        self.run_with_sources(lease, find_and_run).await?
    }

    async fn find_groups(
        &self,
        lease: &PartialLease,
        sources: &Sources<'_>,
        shard: usize,
    ) -> Result<GroupSources, JoinError> {
        let Configuration { geometry, transfers, .. } = &*lease.configuration;
        let transfer = transfers.iter().find(|it| it.shard == shard && it.fills_replica());
        let candidates = sources.get(&shard).filter(|_| self.shards.contains(&shard));
        let find_group = async |table| {
            if let Some(transfer) = transfer
                && let Some(link) = lease.get_link(transfer.target.get_member_index())
                && let extent = transfer.target.extent
                && read_word(link, geometry.locate_copy_word(extent, table)).await?
                    == get_group_marker(transfer)
            {
                return Ok(Some((table, GroupSource { link: link.clone(), extent, table: None })));
            }
            let candidates = candidates.map_or(&[][..], Vec::as_slice);
            let Some(source) = find_source(lease, candidates, table).await? else {
                return Ok(None);
            };
            let (link, extent) =
                (source.link.expect("the source is usable").clone(), source.replica.extent);
            let (entries, _) = source.read_table(lease, table).await?;
            Ok::<_, JoinError>(Some((table, GroupSource { link, extent, table: Some(entries) })))
        };
        let nodes = geometry.get_first_node(shard).0..geometry.get_first_node(shard + 1).0;
        let groups = try_join_all(nodes.step_by(GROUP_NODES as usize).map(NodeId).map(find_group));
        Ok(groups.await?.into_iter().flatten().collect())
    }
}
