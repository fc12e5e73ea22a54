# `COMMAND INFO` exceeds the memory bound

**Found by** an independent, model-run test of the RESP server.

**Symptom.** Six requests of 4 MiB, which repeated one name, made `serve` grow by up to 400 MiB.

**Cause and fix.** The reply is 15 times as long as its request, and had no limit. The command now takes at most 1,024 names.

**Test.** `command_info_refuses_more_names_than_its_limit`.
