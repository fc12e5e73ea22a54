# A server that stopped between its admission and its first epoch saved no image

**Found by** a model-run test of the former members on real processes.

**How it showed.** All servers stopped just after an admission was chosen, and one of them was killed. The pool stayed stopped until `recover`, although that is a single loss. No key was lost.

**Cause.** A server saved an image only above epoch 0. It is a member once its admission is chosen, and its epoch rises up to 1 s later, or when the next worker joins. It returned with a new incarnation, so two members were lost.

**Fix.** The proposer sets a metadata word on the server between its claim and its proposal, and a server with that word saves at epoch 0 too. The claim word was not used, since `init` sets it too, and a restart clears an interrupted `init`.

The empty servers that `recover` chooses had the same gap, which a second model-run test found. A graceful restart of one counted as a further loss, so the next run discarded all uncertain leaves: up to 2,677 of 40,000 keys. They now get the word too.

A pool of two whose third member is not installed yet still [stops](bug-documented-stops.md) if one of the two is killed. `recover --force` then keeps every key.

**Cost.** None beyond that image.

**Tests.** `a_successor_saves_an_image_from_the_choice_of_its_recovery_on` and `no_key_is_lost_if_one_server_loses_its_data_and_the_others_restart_during_an_admission`.
