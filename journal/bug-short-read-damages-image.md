# A short read at a start made an intact image count as damaged

**Found by** an independent, model-run test of the assumptions about the kernel, with a preloaded `pread64`.

**Symptom.** With reads of at most 131,048 bytes, which `read(2)` permits, the servers damaged or discarded their images, and the pool lost its keys.

**Cause.** A read that ended inside a page was taken for the end of the file. The replay ignored the count, so it took stale bytes of its buffer for the end of the log, and then wrote there.

**Fix.** The length of the file decides how much a read must return. It continues from the last whole page, as `O_DIRECT` requires, and also after `EINTR`. A read without bytes inside the file fails the start, and the image stays as it is.

**Tests.** `file_system.rs`: `short_and_interrupted_reads_fill_the_buffer` and `a_read_without_bytes_inside_the_file_is_no_damage`.
