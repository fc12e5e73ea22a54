# phpredis reported a lost key as absent

**Found by** a model-run test of stock clients. After the loss of two memory servers, phpredis 5.3.7 returned `false` without an exception for 1,100 to 1,700 of 6,000 keys.

**Cause.** `DataLost` and `PoolLost` had the code `ERR`, for which phpredis returns what it returns for an absent key.

**Fix.** Their code is `LOST`. A valid lookup of one key can no longer get `ERR`. An `MGET` above 64 MiB still does, and its `false` is not a list of absent keys.
A later test found the same mistake at the limit on connections, where 40 of 40 lookups returned `false`. That refusal now has the code `TRYAGAIN`.

**Cost.** Programs and alerts that match `ERR` for a loss must match `LOST`.

**Tests.** `a_lookup_of_a_lost_key_has_an_error_code_of_its_own` and `connections_beyond_the_limit_are_refused_until_one_closes`.
