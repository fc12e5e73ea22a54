# A `blocking::Client` in a `thread_local!` aborted the application

**Found by.** A model-run test of the library.

**How it showed.** The process got `SIGABRT` when such a thread exited.

**Cause.** The drop of each handle called `futures_lite::future::block_on`, whose own thread-local had been destroyed. Any method
that the destructor of a thread-local called had the same effect.

**Fix.** The blocking client parks its thread itself, without a thread-local. Skipping `block_on` for all but the last handle
would have left both the last handle and the methods.

**Cost.** One allocation per blocking call.

**Test.** `a_blocking_client_works_in_the_destructor_of_a_thread_local`
