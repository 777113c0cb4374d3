"""Generates a signed chain with absent and nil votes, later rounds, and changes of validators and power."""

import base64
import hashlib
import random
import threading
from dataclasses import dataclass, replace

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .encoding import (
    ZERO_TIME,
    Json,
    compute_root,
    encode_block,
    encode_field,
    encode_signature,
    encode_vote,
    format_time,
)

CHAIN_ID = "blackbox-1"
INITIAL_HEIGHT = 11
INITIAL_VALIDATOR_COUNT = 7
MAX_TRANSACTION_BYTES = 105_000
ABSENT_FLAG, COMMIT_FLAG, NIL_FLAG = 1, 2, 3
EMPTY_BLOCK_ID = {"hash": "", "parts": {"total": 0, "hash": ""}}


@dataclass
class Validator:
    key: Ed25519PrivateKey
    power: int
    priority: int = 0

    def get_address(self) -> str:
        return hashlib.sha256(self.key.public_key().public_bytes_raw()).hexdigest()[:40].upper()

    def format_json(self) -> Json:
        value = base64.b64encode(self.key.public_key().public_bytes_raw()).decode()
        return {
            "address": self.get_address(),
            "pub_key": {"type": "tendermint/PubKeyEd25519", "value": value},
            "voting_power": str(self.power),
            "proposer_priority": str(self.priority),
        }


@dataclass(frozen=True)
class CometBlock:
    block: Json
    block_id: Json
    body: bytes
    validators: list[Validator]
    # The next block has `commit`. While this one is the tip, the RPC returns `seen_commit`, which has other votes.
    commit: Json
    seen_commit: Json


def hash_validators(validators: list[Validator]) -> str:
    keys = [encode_field(1, validator.key.public_key().public_bytes_raw()) for validator in validators]
    return compute_root(
        [encode_field(1, key) + encode_field(2, v.power) for key, v in zip(keys, validators, strict=True)]
    )


def normalize_priorities(validators: list[Validator]) -> None:
    priorities = [validator.priority for validator in validators]
    ratio = max(1, -((min(priorities) - max(priorities)) // (2 * sum(validator.power for validator in validators))))
    priorities = [int(priority / ratio) for priority in priorities]
    for validator, priority in zip(validators, priorities, strict=True):
        validator.priority = priority - sum(priorities) // len(priorities)


def advance_proposer(validators: list[Validator]) -> list[Validator]:
    validators = sorted(map(replace, validators), key=lambda validator: (-validator.power, validator.get_address()))
    normalize_priorities(validators)
    for validator in validators:
        validator.priority += validator.power
    proposer = min(validators, key=lambda validator: (-validator.priority, validator.get_address()))
    proposer.priority -= sum(validator.power for validator in validators)
    return validators


class CometChain:
    def __init__(self, seed: float, origin_ms: int, block_interval_ms: int) -> None:
        self._generator = random.Random(seed)
        self._origin_ms = origin_ms
        self._block_interval_ms = block_interval_ms
        self._lock = threading.Lock()
        self._blocks: list[CometBlock] = []
        self._validators = advance_proposer([self._draw_validator() for _ in range(INITIAL_VALIDATOR_COUNT)])

    def get_block(self, height: int) -> CometBlock:
        with self._lock:
            while INITIAL_HEIGHT + len(self._blocks) <= height:
                self._produce_block(INITIAL_HEIGHT + len(self._blocks))
            return self._blocks[height - INITIAL_HEIGHT]

    def _draw_validator(self) -> Validator:
        key = Ed25519PrivateKey.from_private_bytes(self._generator.randbytes(32))
        return Validator(key, self._generator.randint(1, 1000))

    def _draw_next_validators(self) -> list[Validator]:
        generator, validators = self._generator, [replace(validator) for validator in self._validators]
        change = (
            generator.choice(["none", "none", "none", "power", "power", "join", "leave"]) if self._blocks else "none"
        )
        if change == "power":
            generator.choice(validators).power = generator.randint(1, 1000)
        elif change == "join" and len(validators) < 2 * INITIAL_VALIDATOR_COUNT:
            validators.append(self._draw_validator())
            total_power = sum(validator.power for validator in validators)
            validators[-1].priority = -(total_power + (total_power >> 3))
        elif change == "leave" and len(validators) > 3:
            del validators[generator.randrange(len(validators))]
        if change != "none":
            normalize_priorities(validators)
        return advance_proposer(validators)

    def _sign_commit(self, height: int, round_index: int, block_id: Json) -> Json:
        total_power = signed_power = sum(validator.power for validator in self._validators)
        signatures: list[Json] = []
        for validator in self._validators:
            flag = self._generator.choice([COMMIT_FLAG] * 6 + [ABSENT_FLAG, NIL_FLAG])
            flag = flag if 3 * (signed_power - validator.power) > 2 * total_power else COMMIT_FLAG
            signed_power -= 0 if flag == COMMIT_FLAG else validator.power
            entry = {"block_id_flag": flag, "validator_address": "", "timestamp": ZERO_TIME, "signature": None}
            if flag != ABSENT_FLAG:
                timestamp = format_time(self._origin_ms + (height + 1) * self._block_interval_ms)
                vote = encode_vote(CHAIN_ID, height, round_index, block_id if flag == COMMIT_FLAG else None, timestamp)
                signature = base64.b64encode(validator.key.sign(vote)).decode()
                entry |= {"validator_address": validator.get_address(), "timestamp": timestamp, "signature": signature}
            signatures.append(entry)
        return {"height": str(height), "round": round_index, "block_id": block_id, "signatures": signatures}

    def _produce_block(self, height: int) -> None:
        generator, next_validators = self._generator, self._draw_next_validators()
        first_commit: Json = {"height": "0", "round": 0, "block_id": EMPTY_BLOCK_ID, "signatures": []}
        last_commit = self._blocks[-1].commit if self._blocks else first_commit
        transactions = [
            generator.randbytes(generator.randint(1, MAX_TRANSACTION_BYTES))
            for _ in range(generator.choice([0, 1, 2, 9]))
        ]
        header = {
            "version": {"block": "11", "app": "1"},
            "chain_id": CHAIN_ID,
            "height": str(height),
            "time": format_time(self._origin_ms + height * self._block_interval_ms),
            "last_block_id": last_commit["block_id"],
            "last_commit_hash": compute_root([encode_signature(entry) for entry in last_commit["signatures"]]),
            "data_hash": compute_root([hashlib.sha256(transaction).digest() for transaction in transactions]),
            "validators_hash": hash_validators(self._validators),
            "next_validators_hash": hash_validators(next_validators),
            "consensus_hash": compute_root([b"parameters"]),
            "app_hash": generator.randbytes(generator.choice([0, 8, 32])).hex().upper(),
            "last_results_hash": compute_root([generator.randbytes(8)]),
            "evidence_hash": compute_root([]),
            "proposer_address": generator.choice(self._validators).get_address(),
        }
        data = {"txs": [base64.b64encode(transaction).decode() for transaction in transactions]}
        block = {"header": header, "data": data, "evidence": {"evidence": []}, "last_commit": last_commit}
        body, block_id = encode_block(block)
        round_index = generator.choice([0, 0, 0, 1, 5])
        commit, seen_commit = (self._sign_commit(height, round_index, block_id) for _ in range(2))
        self._blocks.append(CometBlock(block, block_id, body, self._validators, commit, seen_commit))
        self._validators = next_validators
