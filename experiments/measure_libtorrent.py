"""Measures a libtorrent download on 2 cores from 4 full seeders over loopback.

Usage: pip install libtorrent && python3 experiments/measure_libtorrent.py [DIRECTORY]

DHT, LSD, UPnP, NAT-PMP, uTP and encryption are off, and the torrent has no tracker.
"""

import filecmp
import multiprocessing
import os
import sys
import tempfile
import time
from multiprocessing.queues import Queue

import libtorrent

FILE_BYTES = 4 << 30
PIECE_BYTES = 4 << 20
SEEDER_COUNT = 4
DOWNLOADER_CORES = {0, 1}
TIMEOUT_S = 120

Address = tuple[str, int]


def create_torrent(directory: str) -> bytes:
    path = os.path.join(directory, "payload")
    with open(path, "wb") as file:
        for _ in range(FILE_BYTES // PIECE_BYTES):
            file.write(os.urandom(PIECE_BYTES))
        os.fsync(file.fileno())
    flags = libtorrent.create_torrent.v1_only
    torrent = libtorrent.create_torrent(libtorrent.list_files(path), PIECE_BYTES, flags)
    libtorrent.set_piece_hashes(torrent, directory)
    encoded_torrent: bytes = libtorrent.bencode(torrent.generate())
    return encoded_torrent


def start_session(
    torrent: bytes, directory: str, ip_address: str, flags: int
) -> tuple[libtorrent.session, libtorrent.torrent_handle]:
    session = libtorrent.session(
        {
            **libtorrent.high_performance_seed(),
            "listen_interfaces": f"{ip_address}:0",
            "outgoing_interfaces": ip_address,
            "dht_bootstrap_nodes": "",
            "enable_dht": False,
            "enable_lsd": False,
            "enable_upnp": False,
            "enable_natpmp": False,
            "enable_incoming_utp": False,
            "enable_outgoing_utp": False,
            "in_enc_policy": libtorrent.enc_policy.disabled,
            "out_enc_policy": libtorrent.enc_policy.disabled,
        }
    )
    parameters = libtorrent.load_torrent_buffer(torrent)
    parameters.save_path, parameters.flags = directory, flags
    return session, session.add_torrent(parameters)


def run_seeder(torrent: bytes, directory: str, ip_address: str, addresses: "Queue[Address]") -> None:
    os.sched_setaffinity(0, os.sched_getaffinity(0) - DOWNLOADER_CORES or DOWNLOADER_CORES)
    session, _ = start_session(torrent, directory, ip_address, libtorrent.torrent_flags.seed_mode)
    time.sleep(1)
    addresses.put((ip_address, session.listen_port()))
    time.sleep(TIMEOUT_S)


def measure_download(torrent: bytes, directory: str, seeder_addresses: list[Address]) -> None:
    os.sched_setaffinity(0, DOWNLOADER_CORES)
    _session, handle = start_session(torrent, directory, "127.0.0.1", 0)
    for address in seeder_addresses:
        handle.connect_peer(address)
    deadline = time.monotonic() + TIMEOUT_S
    start = None
    while not (status := handle.status()).is_seeding:
        assert time.monotonic() < deadline, f"the download took over {TIMEOUT_S} s"
        # The clock starts with the first data, so connecting does not count.
        if start is None and status.total_done > 0:
            start = time.monotonic(), time.process_time(), status.total_done
        time.sleep(0.02)
    assert start is not None, "the download finished before a status sample had total_done > 0"
    gigabytes = (FILE_BYTES - start[2]) / 1e9
    rate, cost = gigabytes / (time.monotonic() - start[0]), (time.process_time() - start[1]) / gigabytes
    print(f"libtorrent {libtorrent.__version__}: {rate:.2f} GB/s, {cost:.2f} CPU s/GB")


def main() -> None:
    parent = sys.argv[1] if len(sys.argv) > 1 else None
    with tempfile.TemporaryDirectory(dir=parent) as source, tempfile.TemporaryDirectory(dir=parent) as target:
        torrent = create_torrent(source)
        addresses: Queue[Address] = multiprocessing.Queue()
        for index in range(SEEDER_COUNT):
            arguments = (torrent, source, f"127.0.0.{index + 2}", addresses)
            multiprocessing.Process(target=run_seeder, args=arguments, daemon=True).start()
        measure_download(torrent, target, [addresses.get(timeout=TIMEOUT_S) for _ in range(SEEDER_COUNT)])
        source_path, target_path = (os.path.join(directory, "payload") for directory in (source, target))
        assert filecmp.cmp(source_path, target_path, shallow=False), "the downloaded file differs"


if __name__ == "__main__":
    main()
