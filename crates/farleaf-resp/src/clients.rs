//! The list of the connections of all threads, and the `CLIENT` commands that read it.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use farleaf::parse_integer;

use crate::commands::{Quoted, Refusal, is_keyword};
use crate::encoder::{Encoder, Protocol};
use crate::parser::Arguments;

const MAX_NAME_BYTES: usize = 1024;
const OTHER_CLIENT_TYPES: [&str; 5] = ["master", "primary", "pubsub", "replica", "slave"];

/// What `CLIENT LIST` shows of a connection.
pub(crate) struct ClientRecord {
    pub(crate) address: SocketAddr,
    pub(crate) user: String,
    connected_at: Instant,
    pub(crate) protocol: Protocol,
    pub(crate) name: String,
    pub(crate) library_name: String,
    pub(crate) library_version: String,
}

#[derive(Default)]
struct Records {
    by_id: BTreeMap<i64, ClientRecord>,
    last_id: i64,
}

#[derive(Clone, Default)]
pub(crate) struct ClientList(Arc<Mutex<Records>>);

impl ClientList {
    pub(crate) fn add_client(&self, address: SocketAddr) -> ListedClient {
        let (mut records, connected_at) = (self.lock_records(), Instant::now());
        let (protocol, user, name, library_name, library_version) = Default::default();
        let id = records.last_id + 1;
        records.last_id = id;
        let record = ClientRecord {
            address,
            user,
            connected_at,
            protocol,
            name,
            library_name,
            library_version,
        };
        records.by_id.insert(id, record);
        ListedClient { id, list: self.clone() }
    }

    fn lock_records(&self) -> MutexGuard<'_, Records> {
        self.0.lock().expect("no thread panics while it holds the records")
    }
}

/// The entry of one connection. Dropping it removes the entry.
pub(crate) struct ListedClient {
    pub(crate) id: i64,
    list: ClientList,
}

impl Drop for ListedClient {
    fn drop(&mut self) {
        self.list.lock_records().by_id.remove(&self.id);
    }
}

impl ListedClient {
    pub(crate) fn with_record<T>(&self, action: impl FnOnce(&mut ClientRecord) -> T) -> T {
        action(self.list.lock_records().by_id.get_mut(&self.id).expect("only drop removes it"))
    }

    /// `CLIENT INFO`
    pub(crate) fn write_info(&self, encoder: &mut Encoder<'_>) {
        self.write_records(&[self.id], false, encoder);
    }

    /// `CLIENT LIST [TYPE type | ID id ...]`
    pub(crate) fn write_list(
        &self,
        arguments: Arguments<'_>,
        encoder: &mut Encoder<'_>,
    ) -> Result<(), Refusal> {
        match *Vec::from_iter(arguments.iter_from(2)) {
            [] => self.write_records(&[], true, encoder),
            [option, name] if is_keyword(option, "TYPE") => {
                let is_normal = is_keyword(name, "normal");
                if !is_normal && !OTHER_CLIENT_TYPES.iter().any(|other| is_keyword(name, other)) {
                    return Err(Refusal::UnknownName("client type", Quoted::new(name)));
                }
                self.write_records(&[], is_normal, encoder);
            }
            [option, ref ids @ ..] if is_keyword(option, "ID") && !ids.is_empty() => {
                let ids: Option<Vec<_>> = ids.iter().map(|id| parse_integer(id)).collect();
                let mut ids = ids.ok_or(Refusal::Invalid("a client id is an integer"))?;
                ids.sort_unstable();
                self.write_records(&ids, false, encoder);
            }
            [option, ..] => return Err(Refusal::UnknownOption("CLIENT LIST", Quoted::new(option))),
        }
        Ok(())
    }

    /// Writes the records of all connections if `selects_all`, and otherwise those of `sorted_ids`.
    fn write_records(&self, sorted_ids: &[i64], selects_all: bool, encoder: &mut Encoder<'_>) {
        let (mut text, records) = (String::new(), self.list.lock_records());
        let is_selected = |(id, _): &(&i64, _)| selects_all || sorted_ids.binary_search(id).is_ok();
        for (id, record) in records.by_id.iter().filter(is_selected) {
            let ClientRecord { address, user, name, library_name, library_version, .. } = record;
            let (age, protocol) = (record.connected_at.elapsed().as_secs(), record.protocol as u8);
            _ = writeln!(
                text,
                "id={id} addr={address} name={name} age={age} flags=N db=0 user={user} \
                 resp={protocol} lib-name={library_name} lib-ver={library_version}"
            );
        }
        encoder.write_text(&text);
    }
}

/// Returns the name of a client or of its library, or the version of that.
pub(crate) fn parse_name(name: &[u8]) -> Result<String, Refusal> {
    let is_valid = name.len() <= MAX_NAME_BYTES && name.iter().all(u8::is_ascii_graphic);
    let refusal =
        Refusal::Invalid("a client name is at most 1024 printable characters without spaces");
    is_valid.then(|| String::from_utf8_lossy(name).into_owned()).ok_or(refusal)
}
