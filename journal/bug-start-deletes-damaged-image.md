# A start deleted an image that it had not loaded

**Found by.** A model-run review of every path that removes a file.

**How it showed.** A server that started while its image was still being copied into the data directory found it truncated, started
empty, and removed the file. One flipped bit or one bad read had the same effect, also on the last copy of a shard.

**Cause.** The removal that keeps a loaded image from coming back did not depend on the load.

**Fix.** The file is renamed to `image.damaged`, which is never loaded. It stays until the server has joined a pool and saves, since the
volume may have room for only one image. Refusing to start was rejected: the pool usually has another copy, and needs the server back.

A model-run review of that fix found two gaps. A second damaged image replaced the first, and is now an error at start. And `image.damaged` turned off the
check of the free space, to which it now adds its length.

Another review found that `up` formatted a new pool if every image was damaged, and that its save then removed them all. `up` now fails instead.

**Tests.** `up_formats_no_pool_over_damaged_images` and `an_image_that_is_still_being_copied_survives_a_start`
