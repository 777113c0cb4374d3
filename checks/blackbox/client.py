"""An HTTP client that logs every exchange and judges none."""

import contextlib
import http.client
import json
import socket
import struct
import time
from dataclasses import dataclass

import msgspec

from .events import (
    EventWriter,
    Header,
    HeaderRead,
    Read,
    ReadyProbe,
    Requirement,
    ResponseEnd,
    Status,
    StatusProbe,
    Submission,
)
from .formats import StreamParser
from .network import API_PORT, Node

# A close resets the connection, so that no source port stays in TIME_WAIT.
NO_LINGER = struct.pack("ii", 1, 0)


@dataclass
class Response:
    start_s: float
    code: int | None = None
    body: bytes = b""
    end: ResponseEnd = "aborted"


def send_request(node: Node, path: str, timeout_s: float, body: bytes | None = None, port: int = API_PORT) -> Response:
    """Closes the connection after `timeout_s` without data, or at the first data after `timeout_s` in total.

    Raises an error of this host, such as EADDRNOTAVAIL or EMFILE, which must not be logged as the node's failure.
    """
    response = Response(time.time())
    chunks = []
    # Without a source address, `connect` skips every port that any process has bound on any address, and a large test
    # network on this host binds them all.
    connection = http.client.HTTPConnection(node.address, port, timeout_s, source_address=(node.address, 0))
    with contextlib.closing(connection):
        try:
            connection.connect()
            connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, NO_LINGER)
            connection.request("GET" if body is None else "POST", path, body)
            reader = connection.getresponse()
            response.code = reader.status
            while chunk := reader.read1(1 << 20):
                chunks.append(chunk)
                if time.time() > response.start_s + timeout_s:
                    raise TimeoutError
            # `read1` raises for an incomplete chunked body, but not for a short one with a Content-Length.
            response.end = "aborted" if reader.length else "clean"
        except TimeoutError:
            response.end = "closed_by_client"
        except (ConnectionError, http.client.HTTPException):
            response.end = "aborted"
    response.body = b"".join(chunks)
    return response


@dataclass(frozen=True)
class Client:
    log: EventWriter
    parser: StreamParser
    timeout_s: float
    requirement: Requirement | None = None
    awaits_link: bool = False

    def submit_blocks(self, node: Node, heights: range, stream: bytes, forgery: str | None = None) -> Submission:
        response = send_request(node, "/v1/blocks", self.timeout_s, stream)
        has_height = response.end == "clean" and response.code in (200, 409)
        next_height = json.loads(response.body)["next_height"] if has_height else None
        certified_heights = self.parser.list_certified_heights(stream)
        event = Submission(
            node.name,
            response.start_s,
            response.code,
            heights[0],
            heights[-1],
            forgery,
            next_height,
            certified_heights,
            self.awaits_link,
        )
        self.log.write_event(event)
        return event

    def read_block(self, node: Node, height: int) -> Read:
        return self._read_records(node, f"/v1/blocks/{height}", False, height, height, False)

    def read_stream(self, node: Node, from_height: int, until_height: int | None, follow: bool = False) -> Read:
        path = f"/v1/blocks?from={from_height}"
        path += "" if until_height is None else f"&until={until_height}"
        path += "&follow=true" if follow else ""
        return self._read_records(node, path, True, from_height, until_height, follow)

    def read_header(self, node: Node, height: int) -> None:
        response = send_request(node, f"/v1/headers/{height}", self.timeout_s)
        has_header = response.end == "clean" and response.code == 200
        header = msgspec.json.decode(response.body, type=Header) if has_header else None
        self.log.write_event(HeaderRead(node.name, response.start_s, response.code, height, header))

    def probe_ready(self, node: Node) -> None:
        response = send_request(node, "/v1/ready", self.timeout_s)
        self.log.write_event(ReadyProbe(node.name, response.start_s, response.code))

    def probe_status(self, node: Node) -> Status | None:
        response = send_request(node, "/v1/status", self.timeout_s)
        has_status = response.end == "clean" and response.code == 200
        status = msgspec.json.decode(response.body, type=Status) if has_status else None
        self.log.write_event(StatusProbe(node.name, response.start_s, response.code, status))
        return status

    def _read_records(
        self, node: Node, path: str, is_stream: bool, from_height: int, until_height: int | None, follow: bool
    ) -> Read:
        response = send_request(node, path, self.timeout_s)
        blocks, trailing_bytes = self.parser.parse_stream(response.body if response.code == 200 else b"")
        event = Read(
            node=node.name,
            start_s=response.start_s,
            code=response.code,
            is_stream=is_stream,
            from_height=from_height,
            until_height=until_height,
            follow=follow,
            end=response.end,
            blocks=blocks,
            trailing_bytes=trailing_bytes,
            requirement=self.requirement,
        )
        self.log.write_event(event)
        return event
