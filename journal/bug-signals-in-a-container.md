# A command in a container ignored `SIGINT` and `SIGTERM`

An independent, model-run check of what the code assumes about the kernel found it. `delete --prefix` got both signals before it had changed anything, deleted all keys, and exited with 0.

The kernel drops a signal to process 1 of a PID namespace unless it has a handler, and the image runs `farleaf` as that process. Only the servers, `trim --every` and `dump` had handlers, and `dump` raised the signal again to end itself, which the kernel drops too.

As process 1, every command now exits with 128 plus the number of the signal, until it installs handlers of its own. An init program in the image would have fixed only that image.

The test is `test_a_signal_stops_a_delete_in_process_1` in `tests/deploy`.
