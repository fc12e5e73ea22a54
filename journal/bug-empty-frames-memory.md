# Empty frames cost a memory server 45 MiB per connection

**Found by.** A model-run test of the operator's tools.

**How it showed.** 40 connections that sent frames of 4 bytes and read no reply took 1.8 GiB.

**Cause.** Every frame of one read got a record of about 50 bytes. The limit counted only the bytes of the frames, and only before
a read.

**Fix.** The limit counts the records too, and also stops the parser. Parsing resumes when frames have been executed.

**Cost.** Frames beyond the limit get their injected latency when they are parsed, and not when they are read.

**Test.** `empty_frames_take_bounded_memory_and_are_all_answered`
