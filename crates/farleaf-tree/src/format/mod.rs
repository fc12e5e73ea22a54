//! The bytes of nodes. Nothing here does I/O. docs/reference/formats.md has the stored layout.
//!
//! | Module | Job |
//! | --- | --- |
//! | `node` | A node in decoded form |
//! | `geometry`, `header`, `block`, `short_block`, `descriptor`, `search` | The stored parts of a node, each valid by itself |
//! | `view`, `block_chain` | The valid parts among the bytes that a read has returned, and the inner loop of a scan over them |
//! | `layout`, `boundaries`, `packing`, `grid` | Which entries go into which block |
//! | `directory` | The slot of a key in a node whose blocks are not on a grid |
//! | `sizing`, `spacing` | Which geometry and which fill suit them |
//! | `fill` | Whether a node has so few entries that it should be merged |
//! | `image`, `difference`, `leaf_part`, `splice` | The bytes of a whole node, and the writes that change them |
//! | `split`, `dense_split` | Where to cut a node that has overflowed |
//! | `uniform_leaf` | The fast encoding of the leaves that a steady run splits off |
//! | `run_meter`, `leaf_counts`, `forecast` | The density of a run, and where its next leaves will be |
//! | `overflow` | Values that are too large for a leaf |
//! | `envelope` | The values of the keys of a running atomic batch |

pub(crate) mod block;
pub(crate) mod block_chain;
mod boundaries;
mod checksum;
pub(crate) mod cursor;
mod dense_split;
mod descriptor;
mod difference;
pub(crate) mod directory;
pub(crate) mod edit;
pub(crate) mod envelope;
pub(crate) mod fill;
pub(crate) mod forecast;
pub(crate) mod geometry;
mod grid;
pub(crate) mod header;
pub(crate) mod image;
mod layout;
pub(crate) mod leaf_counts;
pub(crate) mod leaf_part;
pub(crate) mod node;
pub(crate) mod overflow;
mod packing;
pub(crate) mod run_meter;
mod search;
mod shift;
pub(crate) mod short_block;
pub(crate) mod sizing;
pub(crate) mod spacing;
mod splice;
pub(crate) mod split;
#[cfg(test)]
pub(crate) mod tests;
mod uniform_leaf;
pub(crate) mod varint;
pub(crate) mod view;
