# A start with no free thread panicked

- **Found by:** a model that tested the [limit on threads](thread_limit_stops_node.md).
- **How it showed:** `OS can't spawn worker thread`, and SIGABRT from a release build.
- **Cause:** tokio's `spawn_blocking` panics if its pool is empty and no thread can start. It has no fallible form.
- **Fix:** the command's panic hook turns that one panic into an error that names the limit, and exit code 1. That covers the runtimes of all commands.
- **Rejected by argument:** `catch_unwind`, since a release build aborts. A probe thread, whose slot another process can take, and which the kernel
  frees only after `join` has returned.
- **Cost:** the hook depends on tokio's message, which the test checks. A program that embeds a node owns its runtime and its hook.
- **Test:** `commands_that_can_start_no_thread_exit_with_the_cause`.
