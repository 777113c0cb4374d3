"""Serves a `CometChain` as CometBFT's RPC does, on a port of the run's own network namespace."""

import contextlib
import json
import threading
import time
import urllib.parse
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from ..events import EventWriter, Submission
from .chain import CHAIN_ID, INITIAL_HEIGHT, CometChain
from .encoding import Json


def format_result(chain: CometChain, method: str, height: int, is_canonical: bool = True) -> Json:
    block = chain.get_block(height)
    match method:
        case "block":
            return {"block_id": block.block_id, "block": block.block}
        case "header":
            return {"header": block.block["header"]}
        case "commit":
            commit = block.commit if is_canonical else block.seen_commit
            return {"signed_header": {"header": block.block["header"], "commit": commit}, "canonical": is_canonical}
        case "validators":
            rows = [validator.format_json() for validator in block.validators]
            return {"block_height": str(height), "validators": rows, "count": str(len(rows)), "total": str(len(rows))}
    raise ValueError(f"unknown {method=}")


class MockSource:
    def __init__(self, chain: CometChain, get_tip_height: Callable[[], int], log: EventWriter) -> None:
        self._chain = chain
        self._get_tip_height = get_tip_height
        self._log = log
        self.is_down = False
        # The block at this height is served with an additional transaction.
        self.corrupt_height: int | None = None

    def _format_genesis(self) -> Json:
        first_block = self._chain.get_block(INITIAL_HEIGHT)
        rows = [validator.format_json() | {"power": str(validator.power)} for validator in first_block.validators]
        return {
            "genesis_time": first_block.block["header"]["time"],
            "chain_id": CHAIN_ID,
            "initial_height": str(INITIAL_HEIGHT),
            "consensus_params": {"block": {"max_bytes": "1000000"}, "validator": {"pub_key_types": ["ed25519"]}},
            "validators": rows,
        }

    def _answer_call(self, path: str) -> Json:
        url, tip_height = urllib.parse.urlsplit(path), self._get_tip_height()
        method, height = url.path.strip("/"), int(dict(urllib.parse.parse_qsl(url.query)).get("height", tip_height))
        if method == "genesis":
            return {"result": {"genesis": self._format_genesis()}}
        if method == "status":
            heights = {"latest_block_height": str(tip_height), "earliest_block_height": str(INITIAL_HEIGHT)}
            return {"result": {"node_info": {"network": CHAIN_ID, "version": "0.38.19"}, "sync_info": heights}}
        if not INITIAL_HEIGHT <= height <= tip_height + (method == "validators"):
            cause = f"height {height} must be less than or equal to the current blockchain height {tip_height}"
            return {"error": {"code": -32603, "message": "Internal error", "data": cause}}
        result = format_result(self._chain, method, height, is_canonical=height < tip_height)
        if method == "block":
            # No node can know a height before this event.
            self._log.write_event(Submission("source", time.time(), None, height, height, None, None, []))
            if height == self.corrupt_height:
                result["block"] = result["block"] | {"data": {"txs": [*result["block"]["data"]["txs"], "AA=="]}}
        return {"result": result}

    @contextlib.contextmanager
    def serve_rpc(self) -> Iterator[str]:
        """Yields the URL."""
        source = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                content = json.dumps({"jsonrpc": "2.0", "id": -1} | source._answer_call(self.path)).encode()
                with contextlib.suppress(ConnectionError):
                    self.send_response(200)
                    self.send_header("Content-Length", str(len(content)))
                    self.end_headers()
                    self.wfile.write(content[: len(content) // 2] if source.is_down else content)

            def log_message(self, *_: object) -> None:
                pass

        class Server(ThreadingHTTPServer):
            request_queue_size = 128

        with Server(("127.0.0.1", 0), Handler) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            try:
                yield f"http://127.0.0.1:{server.server_port}"
            finally:
                server.shutdown()
