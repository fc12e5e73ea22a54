# Six deviations in messages, exit statuses and escaping

**Found by.** A model-run test of the operator's tools.

**How it showed.** The commands differed from the manual:

| Deviation | Fix |
| --- | --- |
| A `put` with an oversized key, or without a pool, named no outcome. | Every error of `put` and `delete` that precedes the write begins with `not applied`. |
| `delete`, `dump` and `restore` exited with 1 after they had succeeded, if their output was full. | They log a warning, and exit with 0. |
| The Hangul fillers were printed unescaped. | They are escaped. |
| The final error was plain text with `--log-format json`. | It is a JSON line. |
| `--threads 1025` exited with 1. | The options are validated with their thread count. |
| A byte order mark was removed from a token file, but not from the variable. | `Token::new` removes it. |

**Cause.** Each rule was applied on one of several paths.

**Fix.** See the table.

**Test.** `crates/farleaf-cli/tests/commands/outcomes.rs`
