//! `SNAPSHOT`, and the snapshots of one connection.
//!
//! Each read names its snapshot. If the connection had a mode instead, a client that reconnects by itself would read
//! the current entries without noticing.

use farleaf::{Bytes, Request, SnapshotHandle};

use crate::commands::{Quoted, Refusal};
use crate::parser::Arguments;
use crate::range_requests::parse_page;
use crate::requests::check_key;

/// The snapshots that a connection has created and not released.
#[derive(Default)]
pub(crate) struct Snapshots(Vec<SnapshotHandle>);

impl Snapshots {
    pub(crate) fn add_snapshot(&mut self, snapshot: SnapshotHandle) {
        self.0.push(snapshot);
    }

    /// Returns the request of the subcommand in `arguments`, or runs a `RELEASE` and returns `None`.
    pub(crate) fn parse_command(
        &mut self,
        arguments: Arguments<'_>,
    ) -> Result<Option<Request>, Refusal> {
        let find_index = || {
            let is_named = |it: &SnapshotHandle| {
                it.to_string().as_bytes().eq_ignore_ascii_case(arguments.get(2))
            };
            self.0
                .iter()
                .position(is_named)
                .ok_or_else(|| Refusal::UnknownSnapshot(Quoted::new(arguments.get(2))))
        };
        let read = match (arguments.get(1).to_ascii_uppercase().as_slice(), arguments.len()) {
            (b"CREATE", 2) => return Ok(Some(Request::CreateLowPrioritySnapshot)),
            (b"RELEASE", 3) => {
                self.0.swap_remove(find_index()?);
                return Ok(None);
            }
            (b"GET", 4) => Request::Get(Bytes::from_slice(check_key(arguments.get(3))?)),
            (b"RANGE", 5..) => parse_page(arguments.skip(2))?,
            (b"CREATE" | b"RELEASE" | b"GET" | b"RANGE", _) => {
                return Err(Refusal::WrongArity("snapshot"));
            }
            _ => return Err(Refusal::UnknownSubcommand("SNAPSHOT", Quoted::new(arguments.get(1)))),
        };
        Ok(Some(Request::AtSnapshot(self.0[find_index()?].clone(), Box::new(read))))
    }
}
