# Peers that never read exceeded the memory limit

- **Found by:** a model that looked for the mistake of [`peer_socket_buffers`](peer_socket_buffers.md) elsewhere.
- **How it showed:** 250 peers requested bodies, sent echoes and read nothing. The node had 60 MiB resident and 49 MiB in its
  sockets, under a limit of 64.
- **Cause:** each connection could queue 256 KiB of control frames, and leave 64 KiB unsent in the kernel, whatever the limit.
- **Fix:** the same case takes 33 and 9 MiB.
  - The queued control frames of all connections have a quarter of the sockets' share, and at least 4 MiB. Above half of that,
    the node may disconnect the peers with the longest queues.
  - `TCP_NOTSENT_LOWAT` falls to 16 KiB under a low limit.
- **Cost:** under a limit of 64 MiB, a seed that sends its address book to over 50 slow joiners at once may disconnect some.
- **Left:** bytes that are sent and not acknowledged count only toward the upload slots. Peers that withhold acknowledgements
  [held up to 27 MiB](peer_socket_buffers.md).
- **Tests:** `peers_that_never_read_share_one_limit_on_queued_control_frames`, `checks/regressions/peer_send_buffers.py`.
