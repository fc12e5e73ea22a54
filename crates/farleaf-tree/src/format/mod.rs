//! The bytes of nodes. Nothing here does I/O.

pub(crate) mod block;
pub(crate) mod image;
pub(crate) mod node;
pub(crate) mod overflow;
mod packing;
pub(crate) mod search;
mod splice;
pub(crate) mod split;
pub(crate) mod stored_key;
#[cfg(test)]
mod tests;
pub(crate) mod varint;
