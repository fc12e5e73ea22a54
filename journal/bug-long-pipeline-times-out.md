# Commands of a long pipeline got only a part of their timeout

**Found by.** A model's reading of the RESP server.

**How it showed.** After a stall of the pool of 0.7 s, the commands behind the first 4,096 of a pipeline failed 0.7 s early. It is a regression of [one deadline per command](bug-abandoned-writes.md).

**Cause.** A command that waited for the window of its connection inherited the start of its predecessor, so two windows together had one timeout.

**Fix.** It counts from the completion that makes room. While connections wait for admission, the start still counts, since replies must then precede the resends of clients.

**Cost.** Outside overload, the last reply of a pipeline of two windows can come after two timeouts.

**Test.** `a_command_beyond_the_window_gets_the_whole_timeout_after_a_slow_predecessor`.
