# `delete --after 7` deleted depot 7

**Found by.** A model-run test of the data commands.

**How it showed.** With `tuple:u16,u64`, `--after 7` selected the same keys as `--from 7`.

**Cause.** The bound excluded only the two bytes of the leading field, which are no key.

**Fix.** With fewer fields than the format has, `--after` starts at the end of their prefix range. A whole tuple and `hex:DIGITS` exclude one key as
before, so a scan still continues after a printed key.

**Test.** `after_excludes_every_key_with_the_leading_fields`
