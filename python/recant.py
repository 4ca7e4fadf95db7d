"""A client for Recant's HTTP API, on the standard library alone.

It carries the causal token from each reply to the next request, retries on other nodes with an
idempotency key, and, inside Client.edit, declares what was read on what is saved.
"""

from __future__ import annotations

import bisect
import contextlib
import contextvars
import copy
import copyreg
import enum
import functools
import http.client
import inspect
import ipaddress
import json
import operator
import os
import random
import re
import selectors
import ssl
import struct
import threading
import time
import urllib.parse
import uuid
import warnings
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from decimal import Context, Decimal, InvalidOperation
from typing import Any, TypeVar

__all__ = ["Changes", "Client", "Editor", "Error", "GapWarning", "PartlyApplied", "RawNumber", "Record", "ReplayReport", "Scan", "Snapshot", "Transaction"]

T = TypeVar("T")
#: The name of a function, and its arguments, which hold only what came from outside, in the types that a read gives. See Client.replay.
Intent = tuple[str, Any]

_TRANSIENT = {"overloaded", "unavailable", "outcome_unknown"}
_CODES = _TRANSIENT | {"invalid", "unauthenticated", "forbidden", "actor_suspended", "not_found", "exists", "unchanged",
                       "version_mismatch", "too_large", "guard_violated", "marked"}
_NEVER_EXISTED = "0000000000000001"
_RACED = {"version_mismatch", "exists"}
# Half the time for which a node remembers an idempotency key.
_LONGEST_RETRY_S = 300
# How long after its deadline a retry may still go.
_MOST_LATENESS_S = 60
_CONNECT_TIMEOUT_S = 2
# By then the others will have replaced a leader that has fallen silent, and any of them can pass the call on.
_LEADER_TIMEOUT_S = 1
# Routes are fetched after so many calls that could use them, and no sooner than this after the last fetch, or after a leader's failure.
_ROUTES_CALLS, _ROUTES_S, _UNROUTED_S = 20, 5, 30
# A node refuses a larger request without reading it, and the broken connection would leave the outcome in doubt.
_MOST_PATH_BYTES, _MOST_BODY_BYTES = 32 << 10, 16 << 20
_LARGER_BODY_BYTES = {"/v1/write": 64 << 20, "/v1/checkpoints": 56 << 20, "/v1/verify": 56 << 20}
_PAGE_ROWS, _MOST_PAGE_ROWS = 1000, 10_000
_FEED_PATH = "/v1/audit/feed"
_FEED_WAIT_MS, _MOST_FEED_WAIT_MS = 2000, 10_000
_NAMED_SAVES = 10
# A replay sends its results once it has this much, so that they fit a request, and the node does not forget its calls.
_TURN_BYTES, _TURN_S = 4 << 20, 30
_MOST_OBSERVED = 1024
_VERSION = re.compile("[0-9a-f]{16}")
_LAST_CURSOR = re.compile(rb'\],"cursor":"([\w-]+)"}\s*')
# How long after a lost race, or a save in turn, edits take turns at a key; and the shortest turn that they ask for.
_BUSY_S, _LEAST_TURN_S = 2, 0.05
# A transaction takes a turn at a record that it only reads after losing so many races for it. Its editors wait for the run to end.
_LOSSES_BEFORE_HOLDING = 3
# The caller's own context may turn a number that does not fit into NaN.
_EXACT = Context(traps=[InvalidOperation])
# The runs whose functions this thread or task is inside. A task or a process that a function starts inherits them, and may outlive them.
_RUNS: contextvars.ContextVar[tuple[Editor, ...]] = contextvars.ContextVar("recant_runs", default=())
_READING_POST = re.compile(r"/v1/(read|query|audit(/feed|/summary)?|key-lists|guards/try|verify|export|recovery/plan|rollbacks/[^/]+/(groups|conflicts))")


class Error(Exception):
    """A call that failed. After the code "outcome_unknown", a write may have been applied."""

    def __init__(self, code: str, message: str, version: str | None = None, retry_after_s: float = 0):
        super().__init__(f"{code}: {message}")
        self.code, self.message, self.retry_after_s = code, message, retry_after_s
        #: The deletion's version, when a record is not found because it was deleted, or the one that a failed condition found.
        self.version = version
        #: In a transaction, the key whose write or check was refused.
        self.key: str | None = None
        #: With the code "guard_violated", the guard's name.
        self.guard: str | None = None
        #: The ID by which the node that answered logs the call.
        self.request_id: str | None = None
        #: As in Record, for a deleted one.
        self.open_conflicts: tuple[str, ...] = ()
        #: As in Record, when a record is not found.
        self.read_set: str | None = None
        #: From Client.replay, what is known to have been done.
        self.report: ReplayReport | None = None
        self._turn: str | None = None

    def __reduce__(self) -> tuple:
        """Let it pass between processes. Exception's own way would call __init__ with the joined message."""
        return copyreg.__newobj__, (type(self), *self.args), self.__dict__

    @classmethod
    def _of(cls, reply: dict) -> Error:
        error = reply["error"]
        made = cls(error["code"], error["message"], reply.get("version", error.get("version")), error.get("retry_after_ms", 0) / 1000)
        made.request_id = error.get("request_id")
        made.open_conflicts, made.read_set = tuple(reply.get("open_conflicts", ())), reply.get("read_set")
        made.key, made.guard, made._turn = error.get("key"), error.get("guard"), reply.get("turn")
        return made

    def _as_reply(self) -> dict:
        return {"error": {"code": self.code, "message": self.message, "retry_after_ms": round(1000 * self.retry_after_s),
                          "version": self.version, "key": self.key, "guard": self.guard, "request_id": self.request_id}}

    def _after_doubt(self) -> Error:
        """Return what this refusal means when an earlier attempt may have been applied."""
        # A node looks for a repeat before it compares versions or heeds guards and marks, so only those rule that out.
        if self.code in ("version_mismatch", "guard_violated", "marked", "outcome_unknown"):
            return self
        doubt = Error("outcome_unknown", f"an attempt may have been applied, and a later one failed with {self}")
        doubt.request_id = self.request_id
        return doubt


class PartlyApplied(Error):
    """An edit failed after one of its saves was applied. Running the whole edit again would repeat those.

    saves has their (key, version), in order, and unknown the keys of saves that may have been applied too.
    The function's own exception is the __cause__.
    """

    def __init__(self, saves: list[tuple[str, str]], unknown: list[str], cause: str):
        names = [f"{key!r} at {version}" for key, version in saves[:_NAMED_SAVES]]
        if len(saves) > _NAMED_SAVES:
            names.append(f"and {len(saves) - _NAMED_SAVES} more")
        super().__init__("partly_applied", f"the edit saved {', '.join(names)}, and then failed: {cause}; "
                                           "do only the rest, as the whole edit would repeat those saves")
        self.saves, self.unknown = saves, unknown


class GapWarning(UserWarning):
    """A reply overlaps a span of history from which a recovery may have lost changes. gap is that span, as the API has it."""

    def __init__(self, gap: dict):
        super().__init__(gap)
        self.gap = gap

    def __str__(self) -> str:
        return "recovery {epoch} may have lost changes to shards {first_shard}-{last_shard} from {from} to {to}".format_map(self.gap)


class Changes(list):
    """A page of a feed. What is left of a gap that the feed had passed comes again, from the page that first names the gap."""

    def __init__(self, reply: dict):
        super().__init__(reply["changes"])
        self.gaps: list[dict] = reply.get("gaps", [])


@dataclass(frozen=True)
class RawNumber:
    """A stored number whose exponent is too large for a Decimal. Saving it writes the same text."""

    text: str

    def __post_init__(self) -> None:
        if not re.fullmatch(r"-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][-+]?[0-9]+)?", self.text):
            raise ValueError(f"{self.text!r} is not a JSON number")


def _decimal(text: str) -> Decimal | RawNumber:
    try:
        return Decimal(text, _EXACT)
    except InvalidOperation:
        return RawNumber(text)


def _integer(text: str) -> int | Decimal | RawNumber:
    try:
        return int(text)
    except ValueError:  # Python limits the digits, as converting them takes quadratic time
        return _decimal(text)


class _Part(dict):
    """Some fields of the record that key names. To put them back would drop its others."""

    key: str | None = None
    #: No value was asked for. A part is empty too if the record lacks the fields that were.
    bare: bool = False

    def copy(self) -> _Part:
        return copy.copy(self)

    def __or__(self, other: dict) -> _Part:
        joined = self.copy()
        joined.update(other)
        return joined


@dataclass(frozen=True)
class Record:
    """A key at one moment. Numbers with a fraction are Decimals, so that saving them loses nothing."""

    key: str
    version: str | None
    actor: str | None
    value: Any
    #: False for an absent key. A value of None alone is JSON's null.
    exists: bool
    #: The rollbacks in which the key has an open conflict, so that its value may be built on a bad one.
    #: Only a get of the present fills it in.
    open_conflicts: tuple[str, ...] = ()
    #: Stands for this read in the read_sets of a later write. Only a get fills it in.
    read_set: str | None = field(default=None, compare=False, repr=False)
    #: The record exists, and value has only the fields that were asked for, if any. Save a change with patch.
    partial: bool = field(default=False, repr=False)
    _turn: str | None = field(default=None, compare=False, repr=False)

    @classmethod
    def _of(cls, row: dict, values: bool = True) -> Record:
        value, partial = row.get("value"), row.get("partial", False) if values else not row.get("absent")
        if partial:
            value = _Part(value or {})
            value.key, value.bare = row["key"], not values
        return cls(row["key"], row.get("version"), row.get("actor"), value, partial or "value" in row,
                   tuple(row.get("open_conflicts", ())), row.get("read_set"), partial, row.get("turn"))


class Snapshot(list):
    """A list of Records as they stood at one moment: those that were asked for, or a page of a scan."""

    def __init__(self, reply: dict, values: bool = True):
        super().__init__(Record._of(row, values) for row in reply["records"])
        self.as_of: str = reply["as_of"]
        #: Comes with the first page of a list of the present. For an hour, it lets the same caller pass as_of without being an auditor.
        self.permit: str | None = reply.get("permit")
        #: Continues a scan. It is None on the last page.
        self.cursor: str | None = reply.get("cursor")
        #: Stands for all of it in the read_sets of a later write: for a page, its range of keys, deletions included.
        self.read_set: str | None = reply.get("read_set")
        #: The gaps in which as_of lies, so that some records may then have been newer.
        self.gaps: list[dict] = reply.get("gaps", [])


class Scan(Iterator):
    """The Records of a scan. Its read_sets stand for the pages that it has fetched so far."""

    def __init__(self, pages: Iterator[Snapshot]):
        self.read_sets: list[str] = []
        self._records = self._flatten(pages)

    def _flatten(self, pages: Iterator[Snapshot]) -> Iterator[Record]:
        for page in pages:
            self.read_sets.append(page.read_set)
            yield from page

    def __next__(self) -> Record:
        return next(self._records)

    def close(self) -> None:
        """End the scan, as for a generator."""
        self._records.close()


_quote = json.encoder.encode_basestring


def _encode(value: Any) -> str:
    """Do as json.dumps does, which has no way to write a Decimal as a number."""
    if isinstance(value, str):
        return _quote(value)
    if isinstance(value, dict):
        return "{" + ",".join([f"{_name(name)}:{_encode(item)}" for name, item in value.items()]) + "}"
    if value is None or isinstance(value, bool):
        return "null" if value is None else "true" if value else "false"
    if isinstance(value, int):
        return str(Decimal(value))  # str alone limits the digits
    if isinstance(value, (list, tuple)):
        return "[" + ",".join(map(_encode, value)) + "]"
    if isinstance(value, Decimal) and value.is_finite():
        return str(Decimal(value))  # an Enum's own str is its name
    if isinstance(value, RawNumber):
        return value.text
    return json.dumps(value, allow_nan=False)


def _name(name: Any) -> str:
    if not isinstance(name, str):
        raise TypeError(f"a JSON object's names are strings, not {name!r}")
    return _quote(name)


def _decode(text: bytes) -> Any:
    try:
        return json.loads(text, parse_float=_decimal)
    except ValueError:  # perhaps only for an integer's length
        return json.loads(text, parse_float=_decimal, parse_int=_integer)


def _intent(intent: Intent | dict) -> dict:
    """Return a pair, or the API's own form, as a write has it."""
    if isinstance(intent, dict):
        return {name: _replayable(value) if name == "args" else value for name, value in intent.items()}
    name, args = intent
    return {"name": name, "args": _replayable(args)}


def _replayable(args: Any) -> Any:
    """Return a copy that a replay will decode as what was given. On any other, the function could compute something else."""
    if type(args) is dict and all(type(name) is str for name in args):
        return {name: _replayable(member) for name, member in args.items()}
    if type(args) is list:
        return list(map(_replayable, args))
    if type(args) is Decimal and args.as_tuple().exponent == 0:  # with no exponent it would come back as an int
        return _WholeDecimal(f"{args}E+0")
    if type(args) in (str, bool, type(None), _WholeDecimal) or type(args) in (int, Decimal, RawNumber) and type(_decode(_encode(args).encode())) is type(args):
        return args
    raise Error("invalid", f"a replay would not get the {type(args).__name__} among the intent's arguments back as it is; "
                           "give them, and the function, only dict, list, str, int, Decimal, bool and None")


class _WholeDecimal(RawNumber):
    pass


def _with_intent(item: dict) -> dict:
    return item if not isinstance(item, dict) or item.get("intent") is None else {**item, "intent": _intent(item["intent"])}


def _fields(options: dict) -> dict:
    """Return keyword arguments as a request's fields, with from_ as from."""
    return {name.rstrip("_"): value for name, value in options.items()}


def _listed(names: Iterable[str]) -> list[str]:
    """Return keys or names as a list. A string is one of them, not one for each letter."""
    return [names] if isinstance(names, str) else list(names)


def _names(fields: Iterable[str] | None) -> list[str] | None:
    return None if fields is None else _listed(fields)


def _query_string(query: dict) -> str:
    """Spell each value as a body would. urlencode alone sends any object's str, which for an Enum's member is its name."""
    pairs = []
    for name, value in query.items():
        if value is None:
            continue
        items = list(value) if isinstance(value, Iterable) and not isinstance(value, (str, bytes)) else [value]
        if not items:  # it would vanish, and so match everything
            raise Error("invalid", f"{name} is empty; leave it out if it should not apply")
        pairs += [(name.encode(), _query_value(name, item)) for item in items]
    return urllib.parse.urlencode(pairs)


def _query_value(name: str, item: Any) -> bytes:
    if isinstance(item, (str, bytes)):
        return item if isinstance(item, bytes) else item.encode()
    if isinstance(item, (int, float, Decimal)):
        return _encode(item).encode()
    if isinstance(item, enum.Enum) or type(item).__str__ is object.__str__:  # a datetime or a UUID has a text of its own
        raise TypeError(f"{name} takes text or a number, not {item!r}")
    return str(item).encode()


def _enclosing_runs() -> tuple[Editor, ...]:
    """A forked process would never see its parent's run end."""
    return tuple(run for run in _RUNS.get() if not run._ended and run._process_id == os.getpid())


def _index_path(name: str) -> str:
    return "/v1/indexes/" + urllib.parse.quote(name, safe="")


def _guard_path(name: str) -> str:
    return "/v1/guards/" + urllib.parse.quote(name, safe="")


def _only_part(key: str) -> Error:
    return Error("invalid", f"only a part of {key!r} was read, so a put would drop the rest; patch it, or read it whole")


def _refuse_parts(items: list[dict]) -> None:
    for item in items:
        if isinstance(item, dict) and isinstance(value := item.get("value"), _Part) and value.key == item.get("key"):
            raise _only_part(value.key)


def _merged(value: Any, patch: Any) -> Any:
    """Return what an RFC 7396 merge patch makes of a value."""
    if not isinstance(patch, dict):
        return patch
    merged = dict(value) if isinstance(value, dict) else {}
    for name, item in patch.items():
        if item is None:
            merged.pop(name, None)
        else:
            merged[name] = _merged(merged.get(name), item)
    return merged


def _untidy(key: str) -> bool:
    """Report whether a proxy may tidy a key's path into another key's, or refuse it."""
    return "\0" in key or not {"", ".", ".."}.isdisjoint(key.split("/"))


def _record_path(key: str) -> str:
    """Slashes stay as they are, since some proxies refuse an encoded one."""
    return "/v1/records/" + urllib.parse.quote(key)


def _asked_wait_s(path: str, body: dict | None) -> float:
    """Return how long a request tells its node to stay silent. It is for the node to refuse a bad value."""
    wait_ms = body.get("wait_ms") if path == _FEED_PATH and isinstance(body, dict) else None
    return float(wait_ms) / 1000 if isinstance(wait_ms, (int, float, Decimal)) and 0 < wait_ms <= _MOST_FEED_WAIT_MS else 0


def _only_key(path: str, body: dict | None) -> str | None:
    """Return the key of a call that one shard's leader should answer at once."""
    if path.startswith("/v1/records/") and "turn_ms=" not in path and "as_of=" not in path:
        return urllib.parse.unquote(path.removeprefix("/v1/records/").partition("?")[0])
    writes = body.get("writes") if path == "/v1/write" and isinstance(body, dict) else None
    key = writes[0].get("key") if isinstance(writes, list) and len(writes) == 1 and isinstance(writes[0], dict) else None
    return key if isinstance(key, str) else None


def _parse_url(url: str) -> urllib.parse.SplitResult:
    parts = urllib.parse.urlsplit(url)
    if parts.scheme not in ("http", "https") or not parts.hostname or parts.query or parts.fragment or "@" in parts.netloc:
        raise ValueError(f"{url!r} is not a URL such as https://host:7400 or https://gateway/recant")
    if parts.scheme == "http" and not _is_loopback(parts.hostname):
        raise ValueError(f"{url} would get the token in the clear; beyond loopback, nodes serve https")
    return parts._replace(path=urllib.parse.quote(parts.path.rstrip("/"), safe="/%:@!$&'()*+,;="))


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


_MASK = (1 << 64) - 1
_P1, _P2, _P3, _P4, _P5 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9, 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5


def _rotate(n: int, bits: int) -> int:
    n &= _MASK
    return (n << bits | n >> 64 - bits) & _MASK


def _mix(lane: int, word: int) -> int:
    return _rotate(lane + word * _P2, 31) * _P1


def _xxh64(data: bytes) -> int:
    """Return XXH64 with the seed 0, which the standard library lacks."""
    size, h = len(data), _P5
    if size >= 32:
        lanes = [_P1 + _P2, _P2, 0, -_P1]
        for stripe in struct.iter_unpack("<4Q", data[:size & ~31]):
            lanes = list(map(_mix, lanes, stripe))
        h = sum(map(_rotate, lanes, (1, 7, 12, 18)))
        for lane in lanes:
            h = (h ^ _mix(0, lane)) * _P1 + _P4
    h += size
    for (word,) in struct.iter_unpack("<Q", data[size & ~31:size & ~7]):
        h = _rotate(h ^ _mix(0, word), 27) * _P1 + _P4
    if size & 4:
        h = _rotate(h ^ struct.unpack_from("<I", data, size & ~7)[0] * _P1, 23) * _P2 + _P3
    for byte in data[size & ~3:]:
        h = _rotate(h ^ byte * _P5, 11) * _P1
    h &= _MASK
    h = (h ^ h >> 33) * _P2 & _MASK
    h = (h ^ h >> 29) * _P3 & _MASK
    return h ^ h >> 32


class _Routes:
    """Which of a client's URLs leads each key's shard. Old routes cost only a hop, as any node passes a call on."""

    def __init__(self, reply: dict, urls: list[urllib.parse.SplitResult]):
        given = {url.geturl().lower(): node for node, url in enumerate(urls)}
        self._shards, self._partitions = reply["shards"], tuple(reply.get("partitions", ()))
        groups = sorted(reply["groups"], key=lambda group: group["first_shard"])
        self._firsts = [group["first_shard"] for group in groups]
        self._leaders = [given.get(reply["nodes"][group["replicas"][0]]["http"].lower()) for group in groups]

    def leader(self, key: str) -> int | None:
        if key.startswith(self._partitions):
            name, closed, _ = key.partition("{")[2].partition("}")
            key = name if name and closed else key
        return self._leaders[bisect.bisect(self._firsts, _xxh64(key.encode()) % self._shards) - 1]


class _Retry:
    """Pauses that grow, until a deadline."""

    def __init__(self, seconds: float):
        self._deadline, self._pause = time.monotonic() + seconds, 0.005
        self._wall_deadline = time.time() + seconds  # that clock goes on while the machine is suspended

    def wait(self, at_least: float = 0) -> bool:
        pause = max(at_least, self._pause * random.uniform(0.5, 1.5))
        self._pause = min(2 * self._pause, 0.25)
        if time.monotonic() + pause > self._deadline:
            return False
        time.sleep(pause)
        return max(time.monotonic() - self._deadline, time.time() - self._wall_deadline) < _MOST_LATENESS_S


def _from_node(response: http.client.HTTPResponse, reply: Any) -> bool:
    """Tell a node's reply from a proxy's, which says nothing of what the node did."""
    if not _VERSION.fullmatch(response.getheader("Recant-After", "")) or not isinstance(reply, dict):
        return False
    if "error" not in reply:
        return response.status == 200
    error = reply["error"]
    return isinstance(error, dict) and isinstance(error.get("code"), str) and error["code"] in _CODES and "message" in error


class _Process:
    """What a child must not inherit: it would read its parent's replies, or wait for a lock that nobody will release."""

    def __init__(self, nodes: int):
        self.id, self.lock = os.getpid(), threading.Lock()
        self.idle: list[list[http.client.HTTPConnection]] = [[] for _ in range(nodes)]

    def close(self) -> None:
        for connections in self.idle:
            while connections:
                connections.pop().close()  # in a child this closes its own descriptor, and sends nothing


class Client:
    """A connection to a cluster through any of its nodes. Threads, and processes that are forked, may share one.

    ca is the path of the cluster's ca.pem. actor is whom a delegate acts for. A call is retried for
    retry_for seconds, and a node that is silent for timeout seconds, beyond a feed's wait_ms, is given up.
    """

    def __init__(self, urls: str | Iterable[str], token: str, *, ca: str | None = None,
                 actor: str | None = None, retry_for: float = 30, timeout: float = 10):
        self._urls = [_parse_url(url.strip()) for url in (urls.split(",") if isinstance(urls, str) else urls)]
        if not self._urls or not 0 <= retry_for <= _LONGEST_RETRY_S:
            raise ValueError(f"give at least one URL, and a retry_for from 0 to {_LONGEST_RETRY_S}")
        self._tls = ssl.create_default_context(cafile=ca) if any(u.scheme == "https" for u in self._urls) else None
        self._headers = {"Authorization": "Bearer " + token.strip(), "Content-Type": "application/json"}
        if actor is not None:
            self._headers["Recant-Actor"] = actor.encode()
        self._retry_for, self._timeout = retry_for, timeout
        self._process = _Process(len(self._urls))
        # An observed token may be anything, so each is kept apart until a reply passes it, and a bad one is dropped alone.
        self._replied = ""
        self._observed: list[str] = []  # ascending, and replaced, never changed
        self._busy: dict[str, float] = {}  # until when
        self._node = random.randrange(len(self._urls))
        self._routes: _Routes | None = None
        self._routes_due, self._routed_calls = 0.0, 0

    @property
    def _own(self) -> _Process:
        process = self._process
        if process.id != os.getpid():
            inherited, process = process, _Process(len(self._urls))
            self._process = process
            inherited.close()
        return process

    def close(self) -> None:
        """Close the connections that are not in use."""
        with self._own.lock:
            self._own.close()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def after(self) -> str:
        """The causal token. Pass it to another client's observe, to order its calls after this one's."""
        return max([self._replied, *self._observed[-1:]])

    def observe(self, version: str) -> None:
        """Order every later call after a version or a causal token.

        If a node finds it to be in the future, the calls that carried it fail as "invalid", and the client forgets it.
        """
        if not isinstance(version, str) or version and not _VERSION.fullmatch(version):
            raise Error("invalid", f"{version!r:.60} is not a version")
        with self._own.lock:
            self._observed = sorted(v for v in {version, *self._observed} if v > self._replied)[-_MOST_OBSERVED:]

    def _note_token(self, sent: str, replied: str, error: dict) -> None:
        with self._own.lock:
            # Even a node's own token can be refused, after a restore or once clocks that ran ahead are put right.
            if error.get("code") == "invalid" and error["message"].startswith(("the causal token", "Recant-After")):
                self._observed = [v for v in self._observed if v < sent]
                if self._replied >= sent:
                    self._replied = ""
            self._replied = max(self._replied, replied)

    def get(self, key: str, *, as_of: str | None = None, fields: Iterable[str] | None = None) -> Record:
        """Return a record, or raise an Error with the code "not_found". With fields, such as "address.city", its value has only those."""
        return self._get(key, as_of=as_of, field=_names(fields))

    def _get(self, key: str, **query: Any) -> Record:
        """A key that a proxy may tidy into another, or refuse, is sent in a body. It then waits for no turn."""
        if not _untidy(key):
            return Record._of(self.call("GET", _record_path(key), query=query))
        snapshot = self.read([key], as_of=query.get("as_of"), fields=query["field"])
        record = replace(snapshot[0], read_set=snapshot.read_set)
        if record.exists:
            return record
        absence = Error("not_found", f"there is no record {key!r}", record.version)
        absence.open_conflicts, absence.read_set = record.open_conflicts, record.read_set
        raise absence

    def read(self, keys: Iterable[str], *, as_of: str | None = None, permit: str | None = None, fields: Iterable[str] | None = None,
             values: bool = True) -> Snapshot:
        """Return records from one snapshot, in order, absent ones included: whole, with only some fields, or with no values."""
        body = {"keys": _listed(keys), "as_of": as_of}
        if fields is not None:  # a node of an earlier release refuses these names
            body["fields"] = _names(fields)
        if permit is not None:
            body["permit"] = permit
        if not values:
            body["values"] = False
        return Snapshot(self.call("POST", "/v1/read", body, changes=False), values)

    def put(self, key: str, value: Any, **options: Any) -> str:
        """Create a record or, with if_version or overwrite, replace it. Return its version."""
        return self._write_one("put", key, value=value, **options)

    def patch(self, key: str, patch: Any, **options: Any) -> str:
        """Apply an RFC 7396 merge patch, with if_version or unconditional. Return the new version."""
        return self._write_one("patch", key, patch=patch, **options)

    def delete(self, key: str, **options: Any) -> str:
        """Delete a record, with if_version or overwrite. Return the deletion's version."""
        return self._write_one("delete", key, **options)

    def _refuse_inside_run(self) -> None:
        if any(run._client is self for run in _enclosing_runs()):
            raise Error("invalid", "the client changes nothing inside the function of an edit or a transaction, as that would be applied "
                                   "each time that the function runs; save through the handle, or after the call has returned")

    def _write_one(self, op: str, key: str, **body: Any) -> str:
        self._refuse_inside_run()
        return self._save(op, key, **body)

    def _save(self, op: str, key: str, idempotency_key: str | None = None, **body: Any) -> str:
        if len(key) > _MOST_PATH_BYTES:
            raise Error("too_large", f"a key of {len(key)} characters is far too long")
        [reply] = self._write([{**body, "op": op, "key": key, "idempotency_key": idempotency_key}])
        if "error" in reply:
            raise Error._of(reply)
        if reply.get("out_of_turn"):
            self._note_busy(key)
        return reply["version"]

    def write(self, writes: Iterable[dict]) -> list[str | Error]:
        """Apply up to 10,000 items of POST /v1/write, each on its own. Return each one's version or Error."""
        self._refuse_inside_run()
        items = list(writes)
        try:
            rows = self._write(items)
        except Error as error:
            return [error] * len(items)
        return [Error._of(row) if "error" in row else row["version"] for row in rows]

    def _write(self, items: list[dict]) -> list[dict]:
        _refuse_parts(items)
        # A proxy may repeat a PUT, a DELETE or a request with an Idempotency-Key, so nodes never say that one was not applied.
        keyed = [{**item, "idempotency_key": uuid.uuid4().hex} if isinstance(item, dict) and item.get("idempotency_key") is None else item
                 for item in map(_with_intent, items)]
        return self._send("POST", "/v1/write", {"writes": keyed}, {}, changes=True)["results"]

    def scan(self, prefix: str = "", *, after: str | None = None, through: str | None = None, as_of: str | None = None,
             permit: str | None = None, fields: Iterable[str] | None = None) -> Scan:
        """Iterate over the records under a prefix, in key order, from one snapshot: those above the key after, and up to the key through."""
        return Scan(self._pages(self.scan_page, prefix, after=after, through=through, as_of=as_of, permit=permit, fields=_names(fields)))

    def scan_page(self, prefix: str = "", *, after: str | None = None, through: str | None = None, as_of: str | None = None,
                  permit: str | None = None, limit: int | None = None, cursor: str | None = None, fields: Iterable[str] | None = None) -> Snapshot:
        """Return one page of a scan."""
        query = {"prefix": prefix, "after": after, "through": through, "as_of": as_of, "permit": permit, "limit": limit, "cursor": cursor,
                 "field": _names(fields)}
        return Snapshot(self.call("GET", "/v1/records", query=query))

    def query(self, index: str, *, fields: Iterable[str] | None = None, **options: Any) -> Scan:
        """Iterate over the records whose indexed field equals a value, or is from from_ up to to, by value and then by key. It also takes as_of and permit."""
        return Scan(self._pages(self.query_page, index, fields=_names(fields), **options))

    def query_page(self, index: str, *, fields: Iterable[str] | None = None, **options: Any) -> Snapshot:
        """Return one page of a query. It also takes limit and cursor. equals=None looks for JSON's null."""
        return Snapshot(self.call("POST", "/v1/query", {"index": index, "fields": _names(fields), **_fields(options)}, changes=False))

    def create_index(self, name: str, prefix: str, field: str, *, since: str | None = None, reason: str | None = None, wait: bool = True) -> dict:
        """Index a field of the records under a prefix and, unless wait is False, wait until that is ready."""
        index = self.call("PUT", _index_path(name), {"prefix": prefix, "field": field, "since": since, "reason": reason})
        while wait and index["state"] != "ready":
            time.sleep(0.5)
            try:
                index = self.index(name)
            except Error as error:  # its own code would say that nothing was applied
                raise Error("outcome_unknown", f"the index {name} was created, but the wait for it failed: {error}") from error
        return index

    def index(self, name: str) -> dict:
        """Return an index, with its state."""
        return self.call("GET", _index_path(name))

    def indexes(self) -> list[dict]:
        """Return all the indexes."""
        return self.call("GET", "/v1/indexes")["indexes"]

    def delete_index(self, name: str, *, reason: str | None = None) -> None:
        """Delete an index."""
        self.call("DELETE", _index_path(name), {"reason": reason})

    def set_guard(self, name: str, prefix: str, *, actors: Iterable[str] | None = None, **options: Any) -> dict:
        """Add or replace a guard. It takes rule, max_changes_per_run, max_changes_per_hour, mode and reason."""
        return self.call("PUT", _guard_path(name), {"prefix": prefix, "actors": _names(actors), **_fields(options)})

    def guards(self) -> list[dict]:
        """Return the guards, with their breaches for an auditor or an operator."""
        return self.call("GET", "/v1/guards")["guards"]

    def delete_guard(self, name: str, *, reason: str | None = None) -> None:
        """Delete a guard."""
        self.call("DELETE", _guard_path(name), {"reason": reason})

    def try_guard(self, prefix: str, *, actors: Iterable[str] | None = None, **options: Any) -> dict:
        """Return which runs a guard would have stopped. It takes from_ and to, and what set_guard does."""
        return self.call("POST", "/v1/guards/try", {"prefix": prefix, "actors": _names(actors), **_fields(options)}, changes=False)

    @staticmethod
    def _pages(fetch: Callable[..., Snapshot], name: str, **options: Any) -> Iterator[Snapshot]:
        cursor = None
        while True:
            page = fetch(name, limit=_PAGE_ROWS, cursor=cursor, **options)
            yield page
            if (cursor := page.cursor) is None:
                return

    def audit(self, **filters: Any) -> Iterator[dict]:
        """Yield the changes that match the fields of POST /v1/audit, causes before effects. Write from as from_."""
        body = {"limit": _PAGE_ROWS, **_fields(filters)}
        while True:
            page = self.call("POST", "/v1/audit", body, changes=False)
            yield from page["changes"]
            if "cursor" not in page:
                return
            body["cursor"] = page["cursor"]

    def feed(self, **filters: Any) -> Iterator[tuple[Changes, str]]:
        """Yield pages of changes without end, each with the cursor to resume from once it is handled.

        With from_now, the feed's start is fixed before this returns.
        """
        body = {"limit": _PAGE_ROWS, **_fields(filters)}

        def fetch(request: dict) -> dict:
            return self.call("POST", _FEED_PATH, request, changes=False)

        def pages(page: dict | None) -> Iterator[tuple[Changes, str]]:
            page = page or fetch(body)
            while True:
                yield Changes(page), page["cursor"]
                page = fetch({"wait_ms": _FEED_WAIT_MS, **body, "cursor": page["cursor"]})

        # The call that fixes the start does not wait, as a retry of it would start later.
        return pages(fetch({**body, "wait_ms": 0}) if body.get("from_now") and not body.get("cursor") else None)

    def edit(self, function: Callable[[Editor], T], *, run: str | None = None, reason: str | None = None, resolves: str | None = None,
             if_clean: bool = False, intent: Intent | None = None) -> T:
        """Call function with an Editor, and return what it does.

        If a save finds that its record has changed, function is called again from the start, and edits take
        turns at that record for a while. Saves are not atomic together, so once one has been applied, any
        exception becomes a PartlyApplied.

        function must do its work before it returns, so it cannot be async or a generator. Inside it, this
        client's own writes are "invalid", and so are the saves of any client's edit or transact.
        """
        retry, turn_s = _Retry(self._retry_for), _LEAST_TURN_S
        lost_on = turn_first_at = None
        while True:
            editor = Editor(self, run, reason, turn_s, resolves, if_clean, intent)
            if turn_first_at is not None:
                editor._await_turns([turn_first_at])
            try:
                return editor._call(function, editor)
            except Exception as error:
                turn_s = max(turn_s, 2 * (time.monotonic() - editor._began))
                code = error.code if isinstance(error, Error) else None
                outrun = code in _RACED and editor._outrun is not None
                if editor._applied:
                    # A lost race's own message advises reading again, which must not be taken for the whole edit.
                    cause = f"{editor._outrun!r} changed before it could be saved" if outrun else repr(error)
                    raise PartlyApplied(editor._applied, editor._unknown, cause) from error
                if editor._unknown and code != "outcome_unknown":
                    raise Error("outcome_unknown", f"the save of {editor._unknown[0]!r} may have been applied, "
                                                   f"and the edit then failed: {error!r}") from error
                if not outrun or not retry.wait():
                    raise
                if editor._outrun == lost_on:  # its way of reading may take no turn there
                    turn_first_at = lost_on
                lost_on = editor._outrun
                self._note_busy(lost_on)
            finally:
                editor._give_turns_back()

    def commit(self, writes: Iterable[dict], **options: Any) -> dict:
        """Apply items of POST /v1/write together or not at all. The options and the reply are those of POST /v1/transact."""
        body = {**_with_intent(options), "writes": list(map(_with_intent, writes)), "idempotency_key": options.get("idempotency_key") or uuid.uuid4().hex}
        if body["writes"]:
            self._refuse_inside_run()
        _refuse_parts(body["writes"])
        return self._send("POST", "/v1/transact", body, {}, changes=bool(body["writes"]))

    def transact(self, function: Callable[[Transaction], T], *, run: str | None = None, reason: str | None = None, resolves: str | None = None,
                 if_clean: bool = False, intent: Intent | None = None) -> T:
        """Call function with a Transaction, apply all that it saved or nothing, and return what it did.

        Every record that it read at present must be unchanged by then, and is declared on every save. Otherwise function
        is called again, even if it raised an exception. It has the same limits as an edit's.
        """
        retry, turn_s = _Retry(self._retry_for), _LEAST_TURN_S
        losses: Counter[str] = Counter()
        turns_first: list[str] = []
        while True:
            transaction = Transaction(self, run, reason, turn_s, resolves, if_clean, intent)
            transaction._reader._await_turns(turns_first)
            try:
                return transaction._run(function)
            except Exception:
                turn_s = max(turn_s, 2 * (time.monotonic() - transaction._reader._began))
                if transaction._outrun is None or not retry.wait():
                    raise
                losses[transaction._outrun] += 1
                turns_first = transaction._next_turns(losses)
            finally:
                transaction._reader._give_turns_back()

    def replay(self, rollback: str, functions: Mapping[str, Callable[[Transaction, Any], object]], *, dry_run: bool = False, merge: bool = False,
               reason: str | None = None) -> ReplayReport:
        """Settle a complete rollback's conflicts, by running the work that was built on its targets again, on good inputs.

        functions has that work by the names of its intents. Each is called with a transaction and the intent's arguments, some more than once,
        so it must be deterministic and have no effect but its saves. Its records have no version or actor, and it cannot read the past.
        Other writes may go on. After an error, whose `report` is of what is known to have been done, it is safe to replay again.
        """
        path = f"/v1/rollbacks/{urllib.parse.quote(rollback, safe='')}/replay"
        body: dict[str, Any] = {"dry_run": dry_run, "merge": merge, "reason": reason}
        run, settled, left_open = "", {}, {}
        while True:
            try:
                reply = self.call("POST", path, body)
            except Error as error:
                if error.code == "too_large" and len(results := body.get("results", ())) > 1:  # the node asks again for the rest
                    body["results"] = results[:len(results) // 2]
                    continue
                error.report = _report(run, settled, left_open)
                raise
            run = reply["run"]
            for outcome in reply["outcomes"]:
                if "left_open" in outcome:
                    left_open[outcome["key"]] = outcome
                else:
                    left_open.pop(outcome["key"], None)
                    settled[outcome["key"], outcome.get("version", "")] = outcome
            if "cursor" not in reply:
                return _report(run, settled, left_open)
            body.update(cursor=reply["cursor"], results=list(self._rerun(reply["calls"], functions)))

    def _rerun(self, calls: list[dict], functions: Mapping[str, Callable[[Transaction, Any], object]]) -> Iterator[dict]:
        """Yield the results of as many calls as suit one turn. The node asks again for the rest."""
        room, deadline = _TURN_BYTES, time.monotonic() + _TURN_S
        for call in calls:
            result = _Rerun(self, call)._result(functions)
            try:
                room -= len(_encode(result).encode())
            except (TypeError, ValueError, RecursionError) as error:  # in a key or a range that it asked for
                result = _failure(error)
            yield result
            if room < 0 or time.monotonic() > deadline:
                return

    def conflicts(self, rollback: str, *, state: str | None = None, prefix: str | None = None, values: bool = False) -> Iterator[dict]:
        """Iterate over a rollback's conflicts, in key order. Settle one with a write that has resolves and, as if_version, its current_version."""
        path = f"/v1/rollbacks/{urllib.parse.quote(rollback, safe='')}/conflicts"
        query = {"state": state, "prefix": prefix, "values": "true" if values else None, "limit": None if values else _PAGE_ROWS}
        while True:
            page = self.call("GET", path, query=query)
            yield from page["conflicts"]
            if not page.get("cursor"):
                return
            query.update(cursor=page["cursor"], limit=None if values else _MOST_PAGE_ROWS)
            for page in () if values else self._pages_ahead(path, query):
                yield from page["conflicts"]
                if not page.get("cursor"):
                    return
                query["cursor"] = page["cursor"]

    def _pages_ahead(self, path: str, query: dict) -> Iterator[dict]:
        """Yield a list's pages, and ask for each before the last is decoded, which takes as long. At any failure it ends, for call to retry."""
        node = self._node

        def ask(cursor: str) -> None:
            connection.request("GET", f"{self._urls[node].path}{path}?{_query_string({**query, 'cursor': cursor})}", headers=self._headers)

        with contextlib.suppress(Error, OSError, ValueError, http.client.HTTPException), contextlib.closing(self._connection(node)) as connection:
            connection.sock.settimeout(self._timeout)
            ask(query["cursor"])
            while True:
                response = connection.getresponse()
                text = response.read()
                if ahead := _LAST_CURSOR.fullmatch(text, text.rfind(b"]")):
                    ask(ahead[1].decode())
                page = _decode(text)
                if not _from_node(response, page) or "error" in page:
                    return
                yield page
                if not ahead:
                    return

    def partition(self, prefix: str, *, reason: str = "") -> None:
        """Have the keys under a prefix that has never had a record placed by their {braced} part alone. It is safe to repeat."""
        self.call("PUT", "/v1/partitions", {"prefix": prefix, "reason": reason})

    def partitions(self) -> list[str]:
        """Return the partitioned prefixes."""
        return self.call("GET", "/v1/partitions")["prefixes"]

    def _note_busy(self, key: str) -> None:
        now = time.monotonic()
        with self._own.lock:
            self._busy = {other: until for other, until in self._busy.items() if until > now} | {key: now + _BUSY_S}

    def _get_in_turn(self, key: str, turn_s: float, fields: list[str] | None) -> Record:
        try:
            return self._get(key, turn_ms=int(1000 * turn_s), field=fields)
        except Error as error:
            if error.code != "invalid":  # as from a node of release 0.1.0
                raise
        return self.get(key, fields=fields)

    def plan_recovery(self, *leave_out: str) -> dict:
        """Say how the cluster would go on from the nodes that answer, less any that are named. It changes nothing."""
        return self.call("POST", "/v1/recovery/plan", {"leave_out": leave_out}, changes=False)

    def recover(self, plan_id: str, *leave_out: str, accept_loss: bool = False, reason: str = "") -> dict:
        """Apply a plan. It is safe to repeat. If the reply has a "token", this client's own is void."""
        body = {"plan": plan_id, "leave_out": leave_out, "accept_loss": accept_loss, "reason": reason}
        return self.call("POST", "/v1/recovery", body)

    def call(self, method: str, path: str, body: dict | None = None, *, query: dict | None = None,
             idempotency_key: str | None = None, changes: bool | None = None) -> dict:
        """Make any call of the API, with retries. Unless changes says otherwise, all but GET may have an effect."""
        changes = method != "GET" if changes is None else changes
        if changes and not _READING_POST.fullmatch(path):
            self._refuse_inside_run()
        key = uuid.uuid4().hex if idempotency_key is None else idempotency_key
        headers = {"Idempotency-Key": key.encode()} if changes else {}
        if parameters := _query_string(query or {}):
            path += "?" + parameters
        return self._send(method, path, body, headers, changes=changes)

    def _leader(self, key: str | None) -> int | None:
        """Return the node that probably leads a key's shard, if it is worth a first attempt."""
        if key is None or len(self._urls) == 1 or self._retry_for < 2 * _CONNECT_TIMEOUT_S:
            return None
        self._routed_calls += 1
        if self._routed_calls > _ROUTES_CALLS and time.monotonic() >= self._routes_due:
            self._routed_calls, self._routes_due = 0, time.monotonic() + _ROUTES_S
            with contextlib.suppress(Error):
                self._routes = _Routes(self._attempt("GET", "/v1/routes", None, {}, direct=self._node), self._urls)
        routes = self._routes
        return routes.leader(key) if routes else None

    def _send(self, method: str, path: str, body: dict | None, headers: dict, *, changes: bool) -> dict:
        data = None if body is None else _encode(body).encode()
        most = _LARGER_BODY_BYTES.get(path, _MOST_BODY_BYTES)
        if len(path) > _MOST_PATH_BYTES or len(data or b"") > most:
            raise Error("too_large", f"this call's path is limited to {_MOST_PATH_BYTES} bytes, and its body to {most}")
        leader = self._leader(_only_key(path, body))
        retry, doubted = _Retry(self._retry_for), False
        while True:
            try:
                node = self._node if leader is None else leader
                reply = self._attempt(method, path, data, headers, _asked_wait_s(path, body), leader)
                return self._settle_items(node, reply, data, headers, retry, doubted) if path == "/v1/write" else reply
            except Error as error:
                leader, doubted = None, doubted or error.code == "outcome_unknown"
                if error.code in _TRANSIENT and retry.wait(error.retry_after_s):
                    continue
                if error.code == "outcome_unknown" and not changes:
                    raise Error("unavailable", error.message) from error
                if doubted and changes:
                    raise error._after_doubt() from None
                raise

    def _settle_items(self, node: int, reply: dict, body: bytes | None, headers: dict, retry: _Retry, doubted: bool) -> dict:
        """Go on with a batch, which succeeds as a call even if its items fail."""
        def code(row: dict) -> str | None:
            return row["error"]["code"] if "error" in row else None

        rows = reply["results"]
        unsure = [doubted or code(row) == "outcome_unknown" for row in rows]
        while failed := [Error._of(row) for row in rows if code(row) in _TRANSIENT]:
            if any(error.code != "overloaded" for error in failed):
                self._leave(node)
            if not retry.wait(max(error.retry_after_s for error in failed)):
                break
            node, lost = self._node, False
            try:  # the whole batch goes again, so that items for one key keep their order
                latest = self._attempt("POST", "/v1/write", body, headers)["results"]
            except Error as error:
                latest = [{**row, **error._as_reply()} if code(row) in _TRANSIENT else row for row in rows]
                lost = error.code == "outcome_unknown"
            rows = [new if "error" in old else old for old, new in zip(rows, latest)]
            unsure = [was or lost or code(row) == "outcome_unknown" for was, row in zip(unsure, rows)]
        for row, was in zip(rows, unsure):
            if was and code(row) not in (None, "version_mismatch"):
                row.update(Error._of(row)._after_doubt()._as_reply())
        return {**reply, "results": rows}

    def _leave(self, node: int) -> None:
        self._node = (node + 1) % len(self._urls)
        self._routes, self._routes_due = None, time.monotonic() + _UNROUTED_S

    def _attempt(self, method: str, path: str, body: bytes | None, headers: dict, wait_s: float = 0, direct: int | None = None) -> dict:
        node, timeout = self._node, self._timeout and self._timeout + wait_s  # None is no limit
        if direct is not None:
            node, timeout = direct, min(timeout or _LEADER_TIMEOUT_S, _LEADER_TIMEOUT_S)
        try:
            reply = self._exchange(node, method, path, body, timeout, headers)
            for gap in reply.get("gaps", ()):
                warnings.warn(GapWarning(gap), stacklevel=2)
            if "error" in reply:
                raise Error._of(reply)
            return reply
        except Error as error:
            if error.code in ("unavailable", "outcome_unknown"):
                self._leave(node)
            raise

    def _exchange(self, node: int, method: str, path: str, body: bytes | None, timeout: float | None, headers: dict) -> dict:
        connection, headers = self._connection(node), {**self._headers, **headers}
        if after := self.after:
            headers["Recant-After"] = after
        try:
            connection.sock.settimeout(timeout)
            connection.request(method, self._urls[node].path + path, body, headers)
            response = connection.getresponse()
            text = response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            self.close()  # the idle ones have most likely gone the same way
            raise Error("outcome_unknown", f"{self._urls[node].netloc} gave no reply: {error!r}") from error
        try:
            reply = _decode(text)
        except (ValueError, RecursionError):
            reply = None
        if not _from_node(response, reply):
            connection.close()
            if response.status in (413, 414, 431):  # whoever says so has not taken the whole request
                raise Error("too_large", f"{self._urls[node].netloc} refused the request: {response.status} {response.reason}")
            raise Error("outcome_unknown", f"{self._urls[node].netloc} gave a reply that is not a node's: {response.status} {text[:200]!r}")
        self._note_token(after, response.headers["Recant-After"], reply.get("error", {}))
        for refused in filter(lambda row: "error" in row, reply.get("results", ()) if path == "/v1/write" and "error" not in reply else [reply]):
            refused["error"]["request_id"] = response.headers["X-Request-Id"]
        if not response.will_close:
            with self._own.lock:
                self._own.idle[node].append(connection)
        return reply

    def _connection(self, node: int) -> http.client.HTTPConnection:
        own = self._own
        with own.lock:
            while own.idle[node]:
                connection = own.idle[node].pop()
                # A write sent down a connection that the node has closed would be left in doubt for nothing.
                if not _readable(connection):
                    return connection
                connection.close()
        url = self._urls[node]
        if url.scheme == "https":
            connection = http.client.HTTPSConnection(url.netloc, timeout=_CONNECT_TIMEOUT_S, context=self._tls)
        else:
            connection = http.client.HTTPConnection(url.netloc, timeout=_CONNECT_TIMEOUT_S)
        try:
            connection.connect()
        except OSError as error:
            connection.close()
            raise Error("unavailable", f"{url.netloc}: {error}") from error
        return connection


def _readable(connection: http.client.HTTPConnection) -> bool:
    with getattr(selectors, "PollSelector", selectors.DefaultSelector)() as selector:  # one system call, where epoll takes four
        selector.register(connection.sock, selectors.EVENT_READ)
        return bool(selector.select(0))


def _in_range(key: str, prefix: str, after: str | None, through: str | None) -> bool:
    """Code points sort as UTF-8 does."""
    return key.startswith(prefix) and (after or "") < key <= (through or key)


def _absent(key: str, version: str | None = None) -> Record:
    return Record(key, version, None, None, False)


def _changed(key: str, when: str) -> Error:
    error = Error("version_mismatch", f"{key!r} changed {when}")
    error.key = key
    return error


def _path(name: str) -> list[str]:
    """Return the members in a field's name. An awkward one is written as a JSON string, and "." is the whole value."""
    return [json.loads(part) if part.startswith('"') else part for part in re.findall(r'"(?:[^"\\]|\\.)*"|[^."]+', name)]


def _sort_key(value: Any) -> tuple[str, Any] | None:
    """Return a value's type, and what orders it within that. An index has no arrays or objects."""
    value = _decode(_encode(value).encode())
    if isinstance(value, RawNumber):  # it is farther from one, in either direction, than any bound may be
        digits, _, exponent = value.text.lower().partition("e")
        value = Decimal(f"{digits}e{'-' if exponent.startswith('-') else ''}{10**12}")
    if isinstance(value, (dict, list)):
        return None
    return "number" if type(value) in (int, Decimal) else type(value).__name__, value


class _Lookup:
    """Tells which records a query is for, as a node would."""

    def __init__(self, client: Client, index: str, options: dict):
        self._client, self._name = client, index
        self._options = {name: value for name, value in _fields(options).items() if value is not None or name == "equals"}

    @functools.cached_property
    def index(self) -> dict:
        return self._client.index(self._name)

    def holds(self, record: Record) -> bool:
        if not record.exists or not record.key.startswith(self.index["prefix"]):
            return False
        value = record.value
        for name in _path(self.index["field"]):
            if not isinstance(value, dict) or name not in value:
                return False
            value = value[name]
        place = _sort_key(value)
        tests = {"equals": operator.eq, "from": operator.ge, "to": operator.lt}
        bounds = [(test, _sort_key(self._options[name])) for name, test in tests.items() if name in self._options]
        return place is not None and all(place[0] == bound[0] and test(place, bound) for test, bound in bounds)


@dataclass
class _KeyState:
    """A key as a run first read it, or as an edit's last save left it."""

    version: str | None = None
    exists: bool = False
    saved: bool = False  # the version is the edit's own
    former: tuple[_KeyState, ...] = ()  # the states that its saves replaced, which an earlier snapshot may show again
    assumed: bool = False  # a transaction created the key unread, and so only takes it to be absent
    contradicted: bool = False  # another read gave another state

    def matches(self, record: Record) -> bool:
        """Take all absences for one, as a scan does not tell a deletion's version."""
        return self.exists == record.exists and (not self.exists or self.version == record.version)


class _View:
    """What one run has read. It holds one state of each key, and a save of the key is conditional on that.

    A run that has been shown two cannot save the key, as nothing tells which it built on.
    """

    def __init__(self) -> None:
        self.reads: dict[tuple[str, str], None] = {}  # a set that keeps its order
        self.scans: list[dict] = []
        self.read_sets: list[str] = []
        # These come from reads of the present. A save on a read of the past could fail however often the function ran.
        self.keys: dict[str, _KeyState] = {}
        # The newest version of each record that it has been shown in part, and whole. Versions sort as text.
        self.part: dict[str, str] = {}
        self.whole: dict[str, str] = {}
        self.moments: set[str] = set()  # of the snapshots that this run took of the present
        self._listed: set[tuple[str, str]] = set()  # each key of a list, with the list's moment
        self.marked: Record | None = None  # the first that came with open_conflicts

    def add_record(self, record: Record, present: bool) -> None:
        self.add_read(record.key, record.version)
        self._note_extent(record)
        if present:
            self.note_state(record)

    def add_row(self, row: Record, moment: str) -> None:
        self._note_extent(row)
        if moment in self.moments:
            self.note_state(row)
            self._listed.add((row.key, moment))

    def add_read(self, key: str, version: str | None) -> None:
        if version:
            self.reads[key, version] = None

    def note_state(self, record: Record) -> None:
        state = self.keys.setdefault(record.key, _KeyState(record.version, record.exists))
        state.contradicted |= not state.assumed and not any(held.matches(record) for held in (state, *state.former))

    def _note_extent(self, record: Record) -> None:
        if record.open_conflicts and self.marked is None:
            self.marked = record
        if record.exists:
            shown = self.part if record.partial else self.whole
            # Any whole value may be put over a bare version, as when an old one is restored.
            shown[record.key] = max(shown.get(record.key, ""), "0" if record.partial and record.value.bare else record.version)

    def state(self, key: str) -> _KeyState:
        """Return what a save of a key must find."""
        return self.keys.get(key) or _KeyState(assumed=not self._passed_over(key))

    def _passed_over(self, key: str) -> bool:
        """Tell whether a scan of the present has shown a key to be absent. Scans leave out system records."""
        return not key.startswith("_") and any(
            scan["as_of"] in self.moments and (key, scan["as_of"]) not in self._listed
            and _in_range(key, scan["prefix"], scan["after"], scan["through"]) for scan in self.scans)

    def whole_read(self, op: str, key: str) -> list[dict]:
        """Return what a put must declare so that no node takes it to be built on a part, which a declared set may be."""
        version = self.state(key).version
        return [{"key": key, "version": version}] if op == "put" and version and self.read_sets else []

    def has_two_states(self, key: str) -> bool:
        state = self.state(key)
        return state.contradicted or state.exists and not state.saved and self._passed_over(key)


#: Notes a row of a list of some moment, and returns what the function gets for it, if anything.
_Show = Callable[[Record, str], "Record | None"]


class Editor:
    """One run of an edit. It notes what is read, and declares it on what is saved."""

    def __init__(self, client: Client, run: str | None, reason: str | None, turn_s: float, resolves: str | None = None, if_clean: bool = False,
                 intent: Intent | None = None):
        self._client, self._labels = client, {"run": run, "reason": reason}
        if resolves is not None:
            self._labels["resolves"] = resolves
        if if_clean:
            self._labels["if_clean"] = True
        if intent is not None:
            self._labels["intent"] = _intent(intent)  # a copy, as the function may change its own
        # The time since _began is the run's own work, and no wait for a turn.
        self._turn_s, self._began = turn_s, time.monotonic()
        self._turns: set[str] = set()  # the keys at which it has waited for one
        self._unspent: dict[str, str | None] = {}  # those turns that no save of its own has ended
        self._view = _View()
        self._outrun: str | None = None  # a key that someone else changed between its read and its save
        self._applied: list[tuple[str, str]] = []
        self._unknown: list[str] = []  # the keys of saves that may have been applied
        self._ended, self._process_id, self._outer_runs = False, os.getpid(), _enclosing_runs()

    def _call(self, function: Callable[[Any], T], handle: Editor | Transaction) -> T:
        """Call the run's function. The handle ends with it, as nothing would check later work or run it again."""
        outer = _RUNS.set((*self._outer_runs, self))
        try:
            result = function(handle)
        finally:
            self._ended = True
            _RUNS.reset(outer)
        if inspect.isawaitable(result) or inspect.isgenerator(result) or inspect.isasyncgen(result):
            if inspect.iscoroutine(result):
                result.close()  # or Python warns that it was never awaited
            raise TypeError(f"the function returned a {type(result).__name__}, whose work would be done outside the run; give a plain "
                            "function, return a list in place of a generator, and from async code use asyncio.to_thread(client.edit, function)")
        return result

    def _check_may_save(self) -> None:
        self._refuse_if_ended()
        if self._outer_runs:
            raise Error("invalid", "an edit or a transaction cannot save inside the function of another, "
                                   "as it would be applied each time that the function runs; pass the handle down")

    def _refuse_if_marked(self) -> None:
        if "if_clean" in self._labels and (record := self._view.marked) is not None:
            error = Error("marked", f"{record.key!r} was marked by rollback {record.open_conflicts[0]} when it was read, so that value may be wrong")
            error.key = record.key
            raise error

    def _refuse_if_ended(self) -> None:
        if self._ended:
            raise Error("invalid", "the function has returned, so its handle can no longer read or save")

    def get(self, key: str, *, as_of: str | None = None, fields: Iterable[str] | None = None) -> Record:
        """Do as Client.get does. Finding a record deleted counts as reading the deletion.

        Any read with as_of is declared too, but to replace a record the edit must also read its present version.
        """
        self._refuse_if_ended()
        present = not as_of or as_of in self._view.moments
        try:
            record = self._client.get(key, as_of=as_of, fields=fields) if as_of or not self._reads_in_turn(key) else self._take_turn(key, _names(fields))
        except Error as error:
            if error.code == "not_found":
                self._view.add_record(replace(_absent(key, error.version), open_conflicts=error.open_conflicts), present)
            raise
        self._view.add_record(record, present)
        return record

    def read(self, keys: Iterable[str], *, as_of: str | None = None, permit: str | None = None, fields: Iterable[str] | None = None,
             values: bool = True) -> Snapshot:
        """Do as Client.read does."""
        self._refuse_if_ended()
        snapshot = self._client.read(keys, as_of=as_of, permit=permit, fields=fields, values=values)
        if not as_of:
            self._view.moments.add(snapshot.as_of)
        for record in snapshot:
            self._view.add_record(record, snapshot.as_of in self._view.moments)
        return snapshot

    def scan(self, prefix: str = "", *, after: str | None = None, through: str | None = None, as_of: str | None = None,
             permit: str | None = None, fields: Iterable[str] | None = None) -> Iterator[Record]:
        """Do as Client.scan does. However long the scan is, it counts as one read.

        That read is of every key up to the last one yielded, deletions included, and of the whole range once it has ended.
        The records show the edit's own saves.
        """
        fields = _names(fields)
        return self._scan(self._showing(as_of, fields, lambda record: record.exists), prefix, after, through, as_of, permit, fields)

    def query(self, index: str, *, fields: Iterable[str] | None = None, **options: Any) -> Iterator[Record]:
        """Do as Client.query does. It counts as one read, of all the pages that it has fetched. The records show the edit's own saves."""
        fields = _names(fields)
        return self._query(self._showing(options.get("as_of"), fields, _Lookup(self._client, index, options).holds), index, fields=fields, **options)

    def _scan(self, show: _Show, prefix: str, after: str | None, through: str | None, as_of: str | None = None,
              permit: str | None = None, fields: list[str] | None = None) -> Iterator[Record]:
        scan: dict = {}

        def reach(page: Snapshot, end: str | None) -> None:
            if not scan:
                self._view.scans.append(scan)
            scan.update(prefix=prefix, after=after or None, through=end or None, as_of=page.as_of)

        for page in self._client._pages(self._client.scan_page, prefix, after=after, through=through, as_of=as_of, permit=permit, fields=fields):
            self._refuse_if_ended()
            if not as_of:
                self._view.moments.add(page.as_of)
            for row in page:
                self._refuse_if_ended()
                record = show(row, page.as_of)
                reach(page, row.key)
                if record:
                    yield record
            if page.cursor is None:
                reach(page, through)

    def _query(self, show: _Show, index: str, **options: Any) -> Iterator[Record]:
        for page in self._client._pages(self._client.query_page, index, **options):
            self._refuse_if_ended()
            if not options.get("as_of"):
                self._view.moments.add(page.as_of)
            self._view.read_sets.append(page.read_set)
            for row in page:
                self._refuse_if_ended()
                if record := show(row, page.as_of):
                    yield record

    def _showing(self, as_of: str | None, fields: list[str] | None, holds: Callable[[Record], bool]) -> _Show:
        def show(row: Record, moment: str) -> Record | None:
            state = self._view.keys.get(row.key)
            if as_of or not (state and state.saved and state.version > row.version):
                self._view.add_row(row, moment)
                return row
            [record] = self._client.read([row.key])  # the edit has saved it since the list began
            self._view.add_read(record.key, record.version)
            if not holds(record):
                return None
            if fields is not None:
                [record] = self._client.read([row.key], fields=fields)
            self._view.add_record(record, True)
            return record if record.exists else None

        return show

    def declare(self, *read_sets: str) -> None:
        """Add reads that were made outside the edit, as in an earlier request, to its later saves."""
        self._view.read_sets.extend(read_sets)

    def put(self, key: str, value: Any) -> str:
        """Replace a record that the edit has read whole, or create one."""
        if self._view.part.get(key, "") > self._view.whole.get(key, ""):
            raise _only_part(key)
        return self._save("put", key, value=value)

    def patch(self, key: str, patch: Any) -> str:
        """Apply a merge patch to a record that the edit has read."""
        return self._save("patch", key, patch=patch)

    def delete(self, key: str) -> str:
        """Delete a record that the edit has read."""
        return self._save("delete", key)

    def _needs_turn(self, key: str) -> bool:
        """After a save it waits for none, as it could not run again."""
        return key not in self._turns and not self._applied and self._client._busy.get(key, 0) > time.monotonic()

    def _reads_in_turn(self, key: str) -> bool:
        return self._needs_turn(key) and not self._turns and key not in self._view.keys

    def _take_turn(self, key: str, fields: list[str] | None = None) -> Record:
        self._turns.add(key)
        asked = time.monotonic()
        try:
            record = self._client._get_in_turn(key, self._turn_s, fields)
            self._unspent[key] = record._turn
            return record
        except Error as error:
            self._unspent[key] = error._turn
            raise
        finally:
            self._began += time.monotonic() - asked

    def _give_turns_back(self) -> None:
        """One that is left to run out holds up every editor behind it. One attempt is enough, as it does run out."""
        for key, turn in self._unspent.items():
            if turn:
                with contextlib.suppress(Error):
                    self._client._attempt("GET", f"{_record_path(key)}?declined_turn={turn}", None, {}, direct=self._client._node)

    def _await_turns(self, keys: Iterable[str]) -> None:
        """Take them in order, so that no two runs that begin with this wait for each other."""
        for key in sorted(set(keys)):
            with contextlib.suppress(Error):  # then the run races
                self._take_turn(key)

    def _save(self, op: str, key: str, **content: Any) -> str:
        self._check_may_save()
        if "intent" in self._labels and (self._applied or self._unknown):
            raise Error("invalid", "an edit with an intent saves only once; use a transaction for more")
        self._refuse_if_marked()
        view = self._view
        state = view.state(key)
        known, base = not state.assumed, state.version
        if op != "put" and not known:
            raise Error("invalid", f"the edit must read the present version of {key!r} before it patches or deletes it")
        if view.has_two_states(key):
            self._outrun = key
            raise _changed(key, "between two of the function's reads")
        if op != "put" and base is None:
            raise Error("not_found", f"there is no record {key!r}")
        reads = [{"key": k, "version": v} for k, v in view.reads if (k, v) != (key, base)] + view.whole_read(op, key)
        # A replay may come to create these.
        reads += [{"key": k, "version": _NEVER_EXISTED} for k, found in view.keys.items() if k != key and not found.assumed and not found.version]
        # These are left out when empty, so that an edit without them works while nodes are being upgraded.
        more = {name: items for name, items in (("scans", view.scans), ("read_sets", view.read_sets)) if items}
        self._await_turns(filter(self._needs_turn, [key]))  # only a get takes one
        try:
            version = self._client._save(op, key, if_version=base, reads=reads, **more, **self._labels, **content)
        except Error as error:
            if error.code == "outcome_unknown":
                self._unknown.append(key)
            elif error.code in _RACED:
                view.add_read(key, error.version)  # the function has learned of it, and may build on that
                if known:
                    self._outrun = key
            raise
        view.keys[key] = _KeyState(version, op != "delete", saved=True, former=(*state.former, _KeyState(base, state.exists)))
        if op == "put" or view.whole.get(key, "") >= base:
            view.whole[key] = version
        self._applied.append((key, version))
        self._unspent.pop(key, None)
        if key in self._turns:
            self._client._note_busy(key)
        return version


class Transaction:
    """One run of a transaction. Its reads show its own saves, which are applied together once the function has returned."""

    def __init__(self, client: Client, run: str | None, reason: str | None, turn_s: float, resolves: str | None = None, if_clean: bool = False,
                 intent: Intent | None = None):
        self._client, self._reader = client, Editor(client, run, reason, turn_s, resolves, if_clean, intent)
        self._seen: dict[str, Record] = {}  # the first whole read of each key at present
        self._saved: dict[str, Record] = {}
        self._writes: dict[str, dict] = {}
        self._peeks: list[Record] = []  # checked only if the run saves their keys
        self._view = self._reader._view
        self._outrun: str | None = None
        #: Once it has committed: its ID, and the version of each key that it saved.
        self.txn: str | None = None
        self.versions: dict[str, str] = {}

    def get(self, key: str) -> Record:
        """Do as Client.get does. Finding a record absent counts as a read too."""
        if key not in self._seen and key not in self._saved:
            try:
                self._seen[key] = self._reader.get(key)
            except Error as error:
                if error.code != "not_found":
                    raise
                self._seen[key] = _absent(key, error.version)
        [record] = self.read([key])
        if not record.exists:
            raise Error("not_found", f"there is no record {key!r}", record.version)
        return record

    def read(self, keys: Iterable[str]) -> list[Record]:
        """Return records in order, absent ones included. One that the run has saved has that value, and still the version that was read."""
        self._reader._refuse_if_ended()
        keys = _listed(keys)
        if unseen := [key for key in keys if key not in self._seen and key not in self._saved]:
            self._seen.update((record.key, record) for record in self._reader.read(unseen))
        return [copy.deepcopy(self._saved.get(key) or self._seen[key]) for key in keys]

    def peek(self, key: str, *, as_of: str | None = None) -> Record:
        """Do as Client.get does. The read is declared and not checked, so its change does not make the function run again.

        Without as_of, it is a get if the run has read or saved the record, and is checked after all if the run goes on to save it.
        """
        self._reader._refuse_if_ended()
        if not as_of and (key in self._seen or key in self._saved):
            return self.get(key)
        peeks = [] if as_of else self._peeks
        try:
            record = self._client.get(key, as_of=as_of)
        except Error as error:
            if error.read_set:
                self._view.read_sets.append(error.read_set)
            if error.code == "not_found":
                peeks.append(_absent(key))
            raise
        self._view.read_sets.append(record.read_set)
        peeks.append(copy.deepcopy(record))
        return record

    def scan(self, prefix: str, *, after: str | None = None, through: str | None = None) -> Iterator[Record]:
        """Do as Editor.scan does. The records that it yields are checked, and show the run's saves.

        One that somebody else creates in its range meanwhile does not fail the transaction.
        It is "invalid" if it begins after a save in its range, or comes to a record that the run has created.
        """
        reached = ""

        def missed(key: str, before: str | None) -> bool:
            passed = reached < key and (before is None or key < before)
            return passed and _in_range(key, prefix, after, through) and not self._view.keys[key].exists

        def show(row: Record, moment: str) -> Record | None:
            nonlocal reached
            self._refuse_saves(lambda key: missed(key, row.key))
            reached = row.key
            return self._show(row, moment, lambda record: record.exists)

        self._refuse_saves(lambda key: _in_range(key, prefix, after, through))
        yield from self._reader._scan(show, prefix, after, through)
        self._refuse_saves(lambda key: missed(key, None))

    def query(self, index: str, **values: Any) -> Iterator[Record]:
        """Do as scan does, through an index, with equals, or from_ and to.

        It is "invalid" if it begins after a save under the index's prefix, or goes on after one that has brought a record into its range.
        """
        if unknown := values.keys() - {"equals", "from_", "to"}:
            raise TypeError(f"a transaction's query takes no {min(unknown)}")
        lookup = _Lookup(self._client, index, values)

        def missed(key: str) -> bool:
            return lookup.holds(self._saved[key]) and not lookup.holds(self._seen.get(key) or _absent(key))

        def show(row: Record, moment: str) -> Record | None:
            self._refuse_saves(missed)
            return self._show(row, moment, lookup.holds)

        self._refuse_saves(lambda key: key.startswith(lookup.index["prefix"]))
        yield from self._reader._query(show, index, **values)
        self._refuse_saves(missed)

    def _refuse_saves(self, missed: Callable[[str], bool]) -> None:
        for key in filter(missed, self._saved):
            raise Error("invalid", f"a scan would not show the transaction's own save of {key!r}; scan first")

    def _show(self, row: Record, moment: str, holds: Callable[[Record], bool]) -> Record | None:
        self._view.add_row(row, moment)
        if saved := self._saved.get(row.key):
            return copy.deepcopy(saved) if holds(saved) else None
        self._seen.setdefault(row.key, row)
        return copy.deepcopy(row)

    def declare(self, *read_sets: str) -> None:
        """Do as Editor.declare does. Those reads are not checked."""
        self._reader.declare(*read_sets)

    def put(self, key: str, value: Any) -> None:
        """Replace a record that the run has read, or create one."""
        value = copy.deepcopy(value)
        self._save(key, value, {"op": "put", "value": value})

    def patch(self, key: str, patch: Any) -> None:
        """Apply a merge patch to a record, which it reads if the run has not."""
        patch = copy.deepcopy(patch)
        value = _merged(self.get(key).value, patch)
        self._save(key, value, {"op": "put", "value": value} if key in self._saved else {"op": "patch", "patch": patch})

    def delete(self, key: str) -> None:
        """Delete a record, which it reads if the run has not. With resolves, it also settles one that is to stay deleted."""
        try:
            self.get(key)
        except Error as error:
            if error.code != "not_found" or not error.version or key in self._saved or "resolves" not in self._reader._labels:
                raise
            return self._save(key, None, {"op": "delete"})
        self._save(key, None, {"op": "delete"})
        if key not in self._seen or not self._seen[key].exists:  # the run itself had created it
            del self._saved[key], self._writes[key]
            if self._view.keys[key].assumed:
                del self._view.keys[key]
            if self.read([key])[0].exists:  # no write is left to find that the key was taken
                raise Error("exists", f"{key!r} exists, and the transaction put it without reading it")

    def _save(self, key: str, value: Any, write: dict) -> None:
        self._reader._check_may_save()
        for peek in self._peeks:
            if peek.key == key:
                self._view.note_state(peek)
                self._seen[key] = peek
        base = self._view.keys.setdefault(key, self._view.state(key)).version
        self._saved[key] = Record(key, base, None, value, write["op"] != "delete")
        self._writes[key] = {**write, "key": key, "if_version": base}

    def _next_turns(self, losses: Counter[str]) -> list[str]:
        """Return the keys at which the next run waits before it begins."""
        if self._outrun in self._saved:
            self._client._note_busy(self._outrun)
        return [key for key in self._view.keys
                if key in self._saved and (losses[key] or key in self._reader._turns) or losses[key] >= _LOSSES_BEFORE_HOLDING]

    def _run(self, function: Callable[[Transaction], T]) -> T:
        try:
            result = self._reader._call(function, self)
        except Exception:  # it may have failed on records that never stood together
            self._finish({})
            raise
        self._finish(self._writes)
        return result

    def _finish(self, writes: dict[str, dict]) -> None:
        for self._outrun in filter(self._view.has_two_states, self._view.keys):
            raise _changed(self._outrun, "between two of the function's reads")
        if writes:
            self._commit(writes)
        elif len(self._view.keys) > 1 or self._view.moments:  # one get is of one moment
            self._confirm()

    def _commit(self, writes: dict[str, dict]) -> None:
        view, reader = self._view, self._reader
        reader._refuse_if_marked()
        reader._await_turns(filter(reader._needs_turn, writes))
        try:
            reply = self._client.commit(
                [{**write, "reads": view.whole_read(write["op"], key)} for key, write in writes.items()],
                scans=view.scans, read_sets=view.read_sets, **reader._labels,
                checks=[{"key": key, "version": state.version} for key, state in view.keys.items() if key not in writes])
        except Error as error:
            if error.code in _RACED and error.key and not view.state(error.key).assumed:
                self._outrun = error.key
            elif error.code in _RACED:  # a node names one failed condition, which may only follow from another
                self._confirm()
            raise
        self.txn, self.versions = reply.get("txn"), {row["key"]: row["version"] for row in reply["results"]}
        for row in reply["results"]:
            reader._unspent.pop(row["key"], None)
            if row.get("out_of_turn") or row["key"] in reader._turns:
                self._client._note_busy(row["key"])

    def _confirm(self) -> None:
        """Raise an Error unless what the run has read still holds."""
        keys = [key for key, state in self._view.keys.items() if not state.assumed]
        for start in range(0, len(keys), _PAGE_ROWS):
            for record in self._client.read(keys[start:start + _PAGE_ROWS], values=False):
                if not self._view.keys[record.key].matches(record):
                    self._outrun = record.key
                    raise _changed(record.key, "after the transaction read it")


@dataclass(frozen=True)
class ReplayReport:
    """What a replay did, or in a dry run would do."""

    #: That of its resolves, by which they can be audited or undone.
    run: str
    #: How many records, with those that were right all along.
    settled: int
    #: The others, in key order. Each has its key, and fields with their path, before, after and, for numbers, delta.
    changed: list[dict]
    #: The conflicts that are not settled. Each has its key, a code in left_open, and why.
    left_open: list[dict]
    #: The sum of the deltas, by the keys' text up to their first slash, and the field's path.
    totals: dict[tuple[str, str], Decimal]


def _report(run: str, settled: dict[tuple[str, str], dict], left_open: dict[str, dict]) -> ReplayReport:
    changed = [settled[name] for name in sorted(settled) if "fields" in settled[name]]
    totals: dict[tuple[str, str], Decimal] = {}
    exact = Context(prec=10_000)
    for outcome in changed:
        prefix = outcome["key"][:outcome["key"].find("/") + 1]
        for difference in outcome["fields"]:
            if "delta" in difference:
                difference["delta"] = Decimal(difference["delta"])
                totals[prefix, difference["path"]] = exact.add(totals.get((prefix, difference["path"]), 0), difference["delta"])
    return ReplayReport(run, len({key for key, _ in settled}), changed, [left_open[key] for key in sorted(left_open)], totals)


def _copied(value: Any) -> Any:
    """Do as copy.deepcopy does for JSON, in a fifth of the time."""
    if isinstance(value, dict):
        return {name: _copied(member) for name, member in value.items()}
    return [_copied(item) for item in value] if isinstance(value, (list, tuple)) else value


def _failure(error: Exception) -> dict:
    return {"failure": ascii(error)[:500]}


def _picked(value: Any, paths: list[list[str]]) -> dict:
    """Return those of the fields that a value has, as a node would."""
    picked = {}
    for name, member in value.items() if isinstance(value, dict) else ():
        inner = [path[1:] for path in paths if path[0] == name]
        if [] in inner:
            picked[name] = member
        elif inner and (part := _picked(member, inner)):
            picked[name] = part
    return picked


class _Rerun(Transaction):
    """One call of a function in a replay, which may be an edit's. A read of what the call lacks ends it, and the node calls again with that."""

    def __init__(self, client: Client, call: dict):
        self._reader, self._call = Editor(client, None, None, 0), call
        self._parts: set[str] = set()  # the keys that it has been shown in part, and whole
        self._wholes: set[str] = set()
        self._given = {row["key"]: row for row in call["records"]}
        self._rows: dict[str, dict] = {}  # those that it has read or saved
        self._saves: list[dict] = []
        self._stop: dict | None = None  # the result, even if the function passes over the exception
        self.txn, self.versions = None, {}

    def _result(self, functions: Mapping[str, Callable[[Transaction, Any], object]]) -> dict:
        intent = self._call["intent"]
        if intent["name"] not in functions:
            return {"no_function": True}
        try:
            self._reader._call(lambda tx: functions[intent["name"]](tx, intent.get("args")), self)
        except Exception as error:
            return self._stop or _failure(error)
        return self._stop or {"saves": self._saves}

    def _end(self, **result: Any) -> Error:
        self._stop = self._stop or result
        return Error("invalid", result.get("failure", "the replay has yet to fetch this, and will run the function again"))

    def _record(self, key: str, fields: list[str] | None, values: bool = True) -> Record:
        row, paths = self._rows[key], list(map(_path, fields or ()))
        if "value" not in row:
            return _absent(key)
        if values and (not paths or [] in paths):
            self._wholes.add(key)
            return Record(key, None, None, _copied(row["value"]), True)
        if values:
            self._parts.add(key)
        return Record._of({"key": key, "partial": True, "value": _copied(_picked(row["value"], paths)) if values else None}, values)

    def _refuse_past(self, as_of: str | None) -> None:
        if as_of:
            raise self._end(failure="a replay cannot read as of a moment")

    def read(self, keys: Iterable[str], *, as_of: str | None = None, permit: str | None = None, fields: Iterable[str] | None = None,
             values: bool = True) -> list[Record]:
        self._reader._refuse_if_ended()
        self._refuse_past(as_of)
        keys, fields = _listed(keys), _names(fields)
        if not all(isinstance(key, str) and key for key in keys):
            raise Error("invalid", "a key is a string that is not empty")
        if lacking := [key for key in keys if key not in self._rows and key not in self._given]:
            raise self._end(needs_keys=lacking)
        self._rows.update((key, self._given[key]) for key in keys if key not in self._rows)
        return [self._record(key, fields, values) for key in keys]

    def get(self, key: str, *, as_of: str | None = None, fields: Iterable[str] | None = None) -> Record:
        [record] = self.read([key], as_of=as_of, fields=fields)
        if not record.exists:
            raise Error("not_found", f"there is no record {key!r}")
        return record

    def peek(self, key: str, *, as_of: str | None = None) -> Record:
        return self.get(key, as_of=as_of)

    def scan(self, prefix: str = "", *, after: str | None = None, through: str | None = None, as_of: str | None = None,
             permit: str | None = None, fields: Iterable[str] | None = None) -> Iterator[Record]:
        self._refuse_past(as_of)
        return self._list({name: text for name, text in (("prefix", prefix), ("after", after), ("through", through)) if text}, _names(fields))

    def query(self, index: str, *, as_of: str | None = None, permit: str | None = None, fields: Iterable[str] | None = None,
              **values: Any) -> Iterator[Record]:
        self._refuse_past(as_of)
        if unknown := values.keys() - {"equals", "from_", "to"}:
            raise TypeError(f"a transaction's query takes no {min(unknown)}")
        return self._list({"index": index, **{name.rstrip("_"): value for name, value in values.items()}}, _names(fields))

    def _list(self, asked: dict, fields: list[str] | None) -> Iterator[Record]:
        name = _encode(asked)
        found = next((rows for rows in self._call.get("lists", ()) if rows["range"]["name"] == name), None)
        if found is None:
            raise self._end(needs_list={**asked, "name": name})
        for save in self._saves:
            if _in_range(save["key"], found["prefix"], asked.get("after"), asked.get("through")):
                raise Error("invalid", f"a scan would not show the transaction's own save of {save['key']!r}; scan first")
        for row in found["records"]:
            if "index" in asked and any(save["key"] == row["key"] for save in self._saves):
                raise self._end(failure=f"a replay cannot show a query the function's own save of {row['key']!r}")
            if "value" in self._rows.setdefault(row["key"], row):
                yield self._record(row["key"], fields)

    def declare(self, *read_sets: str) -> None:
        pass

    def put(self, key: str, value: Any) -> None:
        self._reader._check_may_save()
        if not isinstance(key, str) or not key:
            raise Error("invalid", "a key is a string that is not empty")
        if key in self._parts and key not in self._wholes:
            raise _only_part(key)
        _refuse_parts([{"key": key, "value": value}])
        _encode(value).encode()  # so that only this call fails
        value = _copied(value)
        self._saves.append({"key": key, "value": value, "creates": key not in self._rows})
        self._rows[key] = {"value": value}

    def patch(self, key: str, patch: Any) -> None:
        _encode(patch).encode()
        self._rows[key] = {"value": _merged(self.get(key).value, _copied(patch))}
        self._saves.append({"key": key, "patch": _copied(patch)})

    def delete(self, key: str) -> None:
        self.get(key)
        self._rows[key] = {}
        self._saves.append({"key": key})
