# The directory stayed locked after `Node::wait`

- **Found by:** a model that tested the clients.
- **How it showed:** an embedder dropped a stream, stopped its node, and started another in the same directory. About
  one start in eight failed.
- **Cause:** the thread of a removed stream keeps the store until its delivery ends, and the shutdown did not wait for
  it.
- **Fix:** the executor keeps the threads of removed streams, and joins them before the final sync.
- **Cost:** none.
- **Tests:** `shutdown_releases_the_store_although_the_thread_of_a_removed_stream_is_slow`. A loop of 100 restarts
  passed without the fix too, and was dropped.
