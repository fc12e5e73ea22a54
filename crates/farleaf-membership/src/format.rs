//! Creates a pool from empty servers.

use std::rc::Rc;

use farleaf_fabric::{Epoch, Fabric, FormatLevel, Link};
use farleaf_layout::ChecksumKey;
use farleaf_layout::NodeId;
use futures::future::try_join_all;
use sha2::{Digest, Sha256};
use xxhash_rust::xxh3::xxh3_64;

use super::configuration::Configuration;
use super::contact::{Contact, generate_lease_id, limit_request, list_leases};
use super::error::{FormatError, JoinError};
use super::lease::{OpenLink, PartialLease};
use super::metadata::{CLAIM_WORD, Record, wait_for_verb};

/// Claims an empty server for `pool_id`. Returns whether it now belongs to that pool.
pub(super) async fn claim_server(link: &Link, pool_id: u64) -> Result<bool, JoinError> {
    let previous = wait_for_verb(link, link.compare_and_swap(CLAIM_WORD, 0, pool_id)).await?;
    Ok([0, pool_id].contains(&previous.get_word(0)))
}

/// Returns the highest format level that this program and all servers at `addresses` support.
pub async fn read_max_level(
    fabric: &Rc<Fabric>,
    addresses: &[String],
) -> Result<FormatLevel, JoinError> {
    let read_level = async |address: &String| {
        let link = Contact::connect(fabric, address).await?.link;
        let table = limit_request(fabric, address, list_leases(&link)).await;
        link.close();
        table.map(|table| table.max_level)
    };
    let levels = try_join_all(addresses.iter().map(read_level)).await?;
    Ok(levels.into_iter().fold(fabric.get_max_level(), Ord::min))
}

/// Formats the servers at `addresses` as one pool, with the node images that `encode_nodes` returns
/// on both replicas.
///
/// It makes one attempt. The pool is a function of the servers alone, so repeating an interrupted
/// call resumes it, and concurrent calls for the same servers write the same bytes.
pub async fn format(
    fabric: &Rc<Fabric>,
    addresses: &[String],
    encode_nodes: impl FnOnce(&ChecksumKey) -> Vec<(NodeId, Vec<u8>)>,
) -> Result<(), FormatError> {
    let connect = |address| Contact::connect(fabric, address);
    let mut contacts = try_join_all(addresses.iter().map(String::as_str).map(connect)).await?;
    contacts.sort_by_key(Contact::get_address);
    if let Some(contact) = contacts.iter().find(|contact| contact.info.epoch != Epoch(0)) {
        return Err(FormatError::AlreadyFormatted { address: contact.get_address() });
    }
    let servers: Vec<_> = contacts.iter().map(|c| (c.link.get_address(), c.info)).collect();
    let identity = postcard::to_stdvec(&servers).expect("a Vec accepts every write");
    // Each server has drawn its incarnation from the random generator of its operating system.
    let checksum_key = ChecksumKey::from(<[u8; 32]>::from(Sha256::digest(&identity)));
    let initial_nodes = &encode_nodes(&checksum_key);
    let pool_id = xxh3_64(&identity).max(1);
    let mut configuration = Configuration::create(pool_id, checksum_key, &servers)?;
    configuration.level = configuration.level.min(fabric.get_max_level());
    let configuration = Rc::new(configuration);

    let id = generate_lease_id(fabric);
    let open_lease = async |contact: &Contact| {
        let slot = limit_request(fabric, &contact.get_address(), contact.open_lease(id)).await?;
        Ok::<_, JoinError>(Some(OpenLink { link: contact.link.clone(), slot }))
    };
    let members = try_join_all(contacts.iter().map(open_lease)).await?;
    let lease = PartialLease { id, fabric: fabric.clone(), configuration, members };
    let result = match lease.run_with_heartbeats(write_pool(&lease, initial_nodes)).await {
        // Heartbeats stop first, since the raise ends the lease that they would use.
        Ok(Ok(())) => {
            let raise = lease.raise_epochs(&lease.configuration);
            limit_request(fabric, &addresses.join(","), raise).await.map_err(FormatError::from)
        }
        Ok(Err(error)) => Err(error),
        Err(end) => Err(JoinError::from(end).into()),
    };
    lease.release().await;
    result.inspect(|()| {
        let shard_count = lease.configuration.shards.len();
        tracing::info!(member_count = addresses.len(), shard_count, "formatted a pool");
    })
}

async fn write_pool(
    lease: &PartialLease,
    initial_nodes: &[(NodeId, Vec<u8>)],
) -> Result<(), FormatError> {
    let configuration = &lease.configuration;
    let links: Vec<_> = lease.list_links().map(|(_, link)| link).collect();
    // In address order, so that one of two overlapping calls claims all of its servers.
    for link in &links {
        if !claim_server(link, configuration.pool_id).await? {
            return Err(FormatError::Claimed { address: link.get_address().to_owned() });
        }
    }
    for (node, image) in initial_nodes {
        let shard = configuration.shards[configuration.geometry.get_shard(*node)];
        for replica in [shard.primary, shard.backup] {
            let address = configuration.geometry.locate_image(replica.extent, *node);
            links[replica.get_member_index()].write(address, image);
        }
    }
    let record = Record::from_configuration(configuration);
    try_join_all(links.iter().map(|link| wait_for_verb(link, record.write(link)))).await?;
    Ok(())
}
