//! `farleaf batch`

use std::ffi::{OsStr, OsString};

use anyhow::{Result, bail};
use clap::{Args, ValueEnum};
use farleaf::{BatchOperation, BatchOutcome, Condition, Response, WriteBatch};

use super::data::{Formats, add_outcome};
use crate::arguments::UsageError;
use crate::output::print_outcome;
use crate::pool::PoolArguments;

const OPERATIONS_HELP: &str = "\
Operations:
  get KEY                 Print the key, and a tab and its value if it is present
  put KEY VALUE           Set the key
  insert KEY VALUE        The same, on the condition that it is absent
  update KEY VALUE        The same, on the condition that it is present
  delete KEY              Delete the key, which may be absent
  increment KEY AMOUNT    Add to a counter, and print the key and the sum
  check KEY VALUE         The condition that the key has this value
  check-absent KEY        The condition that the key is absent
  once KEY                Store the results under the key, so that a repetition only prints them again";

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Verb {
    Get,
    Put,
    Insert,
    Update,
    Delete,
    Increment,
    Check,
    CheckAbsent,
    Once,
}

#[derive(Debug, Args)]
#[command(after_help = OPERATIONS_HELP)]
pub(crate) struct Arguments {
    /// The operations in their order, such as: insert event:7 arrived increment events 1
    #[arg(required = true, value_name = "OPERATION", allow_negative_numbers = true)]
    words: Vec<OsString>,
    #[command(flatten)]
    formats: Formats,
    #[command(flatten)]
    pool: PoolArguments,
}

impl Arguments {
    pub(crate) fn run(self) -> Result<()> {
        self.run_batch().map_err(add_outcome)
    }

    fn run_batch(self) -> Result<()> {
        let (mut batch, mut words) =
            (WriteBatch::new(), self.words.iter().map(OsString::as_os_str));
        while let Some(name) = words.next() {
            self.parse_operation(name, &mut words, &mut batch)?;
        }
        let outcome = self.pool.run_with_client(|client| Ok(client.write_batch(batch.clone())?))?;
        self.check_outcome(&batch, &outcome)?;
        for (operation, result) in batch.get_operations().iter().zip(outcome.results) {
            let mut line = self.print_key(operation).into_bytes();
            match result? {
                Response::Value(None) => {}
                Response::Value(Some(value)) => {
                    line.push(b'\t');
                    self.formats.value_format.print_bytes(&value, &mut line);
                }
                Response::Counter(sum) => line.extend(format!("\t{sum}").bytes()),
                _ => continue,
            }
            print_outcome(String::from_utf8_lossy(&line));
        }
        Ok(())
    }

    /// Adds the operation `name` to `batch`, with its operands from `words`.
    fn parse_operation<'a>(
        &self,
        name: &OsStr,
        words: &mut impl Iterator<Item = &'a OsStr>,
        batch: &mut WriteBatch,
    ) -> Result<(), UsageError> {
        let verb = Verb::from_str(&name.to_string_lossy(), true)
            .map_err(|_| UsageError(format!("unknown operation {name:?}\n\n{OPERATIONS_HELP}")))?;
        let mut take_operand = || {
            words.next().ok_or_else(|| UsageError(format!("the last {name:?} lacks an operand")))
        };
        let key = self.formats.key_format.parse_key(take_operand()?)?;
        let mut take_value = || self.formats.value_format.parse_value(take_operand()?);
        match verb {
            Verb::Get => batch.get(key),
            Verb::Put => batch.put(key, take_value()?),
            Verb::Insert => batch.insert(key, take_value()?),
            Verb::Update => batch.update(key, take_value()?),
            Verb::Delete => batch.delete(key),
            Verb::Increment => batch.increment(key, parse_amount(take_operand()?)?),
            Verb::Check => batch.check(key, Some(&take_value()?)),
            Verb::CheckAbsent => batch.check(key, None),
            Verb::Once => batch.apply_once(key),
        };
        Ok(())
    }

    /// Fails with the first operation whose condition has failed.
    fn check_outcome(&self, batch: &WriteBatch, outcome: &BatchOutcome) -> Result<()> {
        for ((operation, result), number) in
            batch.get_operations().iter().zip(&outcome.results).zip(1..)
        {
            let is_insert =
                operation.get_write().is_some_and(|it| it.condition == Condition::Absent);
            let reason = match result {
                Ok(Response::Written { applied: false, existed: false, .. }) => {
                    "it is absent".to_owned()
                }
                Ok(Response::Written { applied: false, .. }) if is_insert => "it exists".to_owned(),
                Ok(Response::Written { applied: false, .. }) => "it has another value".to_owned(),
                Err(error) => error.to_string(),
                Ok(_) => continue,
            };
            bail!(
                "not applied: operation {number} failed on {}: {reason}",
                self.print_key(operation)
            );
        }
        Ok(())
    }

    fn print_key(&self, operation: &BatchOperation) -> String {
        let mut text = Vec::new();
        self.formats.key_format.print_key(operation.get_key(), &mut text);
        String::from_utf8_lossy(&text).into_owned()
    }
}

fn parse_amount(text: &OsStr) -> Result<i64, UsageError> {
    let amount = text.to_string_lossy().trim().parse();
    amount.map_err(|error| UsageError(format!("invalid amount {text:?}: {error}")))
}
