# Peers could fill the receive buffers beyond the memory limit

- **Found by:** a model that compared the documents. Another one measured it.
- **How it showed:** 200 peers sent valid control frames faster than the node reads them. Its sockets held 238 to 300 MiB under a
  limit of 64.
- **Cause:** the kernel grew each receive buffer by itself. One fixed `SO_RCVBUF` had been rejected as too slow for long paths.
- **Fix:** the size follows what the node has requested (`transport/receive_buffer.rs`). The same flood fills 2 MiB.

| Socket | Receive buffer |
| --- | --- |
| In the listen backlog or the TLS handshake | 4 KiB. The backlog has 256 to 4,096 sockets, by the limit. |
| Idle | 8 to 64 KiB, by the limit |
| With requests outstanding | That plus the memory that the protocol has reserved for their responses, up to 8 MiB |

  Responses of unknown size, such as headers, share a further quarter of the sockets' memory. A buffer that shrinks keeps its
  content, so such excess has another quarter, and a peer that exceeds it is disconnected.

- **Failed attempt:** all sockets shared one budget, first come first served. A few requests with a limit of 4 MiB took it, and
  droplets got less than their size. TCP never retracts a window, so the kernel dropped them, and partial reads fell back to
  rebuilding whole epochs in 5 of 7 runs of `slow_reads_download_again`. With reservations, 6 of 6 passed without a drop.
- **Kernel behavior,** read in the source of Linux:
  - `SO_RCVBUF` locks the size against `tcp_rcv_space_adjust`, `tcp_clamp_window` and `tcp_set_rcvlowat`.
  - `tcp_try_rmem_schedule` drops what arrives at a full buffer, even within a window that was advertised earlier. One packet
    can exceed the size.
  - A size that is locked during TCP's handshake also fixes the window scale (`tcp_openreq_init_rwin`). So the node unlocks it
    with `SO_BUF_LOCK` until then.
  - `tcp_init_buffer_space` clamps the window to the first size, so each resize sets `TCP_WINDOW_CLAMP`.
- **Cost:** single runs of a rebuild from one peer, a development build against the earlier release build:

| Path | Before | After |
| --- | --- | --- |
| Loopback, 200 MB | 0.7 s | 1.2 s |
| 50 ms round trip, 100 MB, limit 1 GiB | 3.4 s | 4.5 s |
| The same, limit 64 MiB | 3.8 s | 6.0 s |

  `net.core.rmem_max` was 4 MiB there, and a lower one [needed another fix](stock_rmem_max_follower_lags.md).
  Segments have at most 2 KiB, also on links with jumbo frames.
- **Left:** without `SO_BUF_LOCK`, a socket in the listen backlog has the kernel's default buffer. A socket that `cistern-testnet`
  shapes is not limited. The parts are bounded one by one, and at 64 MiB their maxima add up to more than the sockets' share
  of 4 MiB: the idle buffers of all 661 connections alone to 5 MiB. A started response can also be in the kernel while its buffer
  is allocated.
- **Not reproduced,** by a model, under a limit of 64 MiB. The sockets exceeded their share, but the node kept the limit:

| Script | Case | Resident | Sockets |
| --- | --- | --- | --- |
| `flood_during_rebuild` | 442 peers flood a node that rebuilds a default epoch | 41 MiB | 13 MiB |
| `unacknowledged_send_buffers` | 85 to 250 peers open their windows, and their pure acknowledgements are then dropped | 27 MiB | 11 to 27 MiB |

  Peers that fell wholly silent held 4 MiB at most. Only the upload slots bound such bytes, and the two cases were not combined.

- **Tests:** `reserved_response_always_has_room_and_others_share_the_spare_bytes`,
  `content_of_a_buffer_that_shrinks_is_charged_until_it_is_read`, `checks/regressions/peer_socket_buffers.py`.

**Open.** A later run of `unacknowledged_send_buffers.py` beside other load took 45 MiB of socket buffers and 24 MiB of resident memory, with
a limit of 64 MiB. Two further runs of that build took 28 and 30 MiB in total. The script is now an expected failure; no fix was tried.

## Headroom

The fix cost honest transfers twice. A buffer of 9/8 of the responses assumed that Linux advertises 8/9 of it; it advertises half before
version 6.6, and later a share that depends on the packets. A follower at 200 ms needed 4.8 round trips for a block. And segments of 2 KiB
multiplied the packets on loopback and jumbo links.

A 24th of the memory beyond the first 128 MiB now pays for both. Half of it doubles the grants, first come first served, which is safe here
because a socket without it has the old size. The follower needs 3.0 round trips (`receive_window_delays_blocks.py`). The other half stays with
connections that have had a transfer, since only their senders have seen a window large enough to use large segments; the segment is a quarter
of what each keeps. A node with a low limit has no headroom, and behaves as before.

The same script ran on Debian 12's kernel 6.1 in QEMU, with software emulation on a loaded host, once for each build. The median time for a block was
1.05 s (0.99–1.12) in a development build, against 1.75 s (1.25–3.17) for release 0.2.0 and 1.34 s (1.12–1.54) for ddf3207, which has no limit on
buffers. All three exceed the script's 4 round trips there, probably since the emulated processor is slow.

Automatic growth for peers that have delivered was rejected by argument: a peer can withhold one segment and fill its whole buffer out of order,
without waking the node, so only the sum of the sizes bounds memory.
