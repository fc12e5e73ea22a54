//! The results of a batch, from its evaluation until its answers.
//!
//! Most results are two flags, which each operation keeps as its code. The code of any other is its index here.

use crate::delegation::Responder;
use crate::operation::{Operation, OperationResult};

const APPLIED: u32 = 1;
const EXISTED: u32 = 2;
/// The code of the first result in the table.
const FIRST_CODE: u32 = 4;

#[derive(Default)]
pub(super) struct ResultTable(Vec<Option<OperationResult>>);

impl ResultTable {
    /// Records that `operation` is a write whose result has no previous value.
    #[inline(always)]
    pub(super) fn set_flags(&self, operation: &Operation, applied: bool, existed: bool) {
        operation.result_code.set(u32::from(applied) * APPLIED + u32::from(existed) * EXISTED);
    }

    pub(super) fn set_result(&mut self, operation: &Operation, result: OperationResult) {
        operation.result_code.set(FIRST_CODE + self.0.len() as u32);
        self.0.push(Some(result));
    }

    /// Passes the result that has been set for `operation` to whoever waits for it.
    #[inline(always)]
    pub(super) fn deliver_result(&mut self, responder: &Responder, operation: Operation) {
        let code = operation.result_code.get();
        let Some(index) = code.checked_sub(FIRST_CODE) else {
            let (applied, existed) = (code & APPLIED != 0, code & EXISTED != 0);
            let result = OperationResult::Written { applied, existed, previous: None };
            return responder.deliver_result(operation, result);
        };
        let result = self.0[index as usize].take().expect("an operation is answered once");
        responder.deliver_result(operation, result);
    }
}
