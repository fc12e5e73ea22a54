//! What a check reports.

/// The promise that a history breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ViolationKind {
    /// An operation returned a value that was never written to its key.
    #[error("torn or invented value")]
    InventedValue,
    /// An operation returned the value of a write that failed or whose condition did not hold.
    #[error("a write that was reported as not applied is visible")]
    NotAppliedButVisible,
    /// No order of the operations on one key explains their results.
    #[error("not linearizable")]
    NotLinearizable,
    /// A write took effect after a write to its key that began after its call had returned.
    #[error("a write that had returned took effect after a later write")]
    LateWrite,
    /// Two reads of one key in one snapshot differ.
    #[error("a snapshot has changed")]
    ChangedSnapshot,
    /// A count or a listing contradicts the keys that were present while it ran.
    #[error("wrong count or listing")]
    WrongEnumeration,
    /// A page is unordered, repeats a key, leaves its range or exceeds its limit.
    #[error("malformed scan page")]
    MalformedPage,
    /// A response contradicts itself or its request.
    #[error("contradictory response")]
    ContradictoryResponse,
    /// The search reached its step limit without finding a valid order. Such a history is
    /// unproven, and in practice not linearizable.
    #[error("no valid order was found within the step limit")]
    SearchExhausted,
}

/// One broken promise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{kind}: {details}")]
pub struct Violation {
    /// The promise.
    pub kind: ViolationKind,
    /// The key and the operations involved, on several lines.
    pub details: String,
}
