"""A client for Recant's HTTP API, on the standard library alone.

It carries the causal token from each reply to the next request, retries on other nodes with an
idempotency key, and, inside Client.edit, declares what was read on what is saved.
"""

from __future__ import annotations

import http.client
import ipaddress
import json
import random
import selectors
import ssl
import threading
import time
import urllib.parse
import uuid
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from decimal import Decimal
from typing import Any, TypeVar

__all__ = ["Client", "Editor", "Error", "Record"]

T = TypeVar("T")

_TRANSIENT = {"overloaded", "unavailable", "outcome_unknown"}
_RACED = {"version_mismatch", "exists"}
# Half the time for which a node remembers an idempotency key.
_LONGEST_RETRY_S = 300
_CONNECT_TIMEOUT_S = 2
_PAGE_ROWS = 1000
_FEED_WAIT_MS = 2000


class Error(Exception):
    """A call that failed. After the code "outcome_unknown", a write may have been applied."""

    def __init__(self, code: str, message: str, version: str | None = None, retry_after_s: float = 0):
        super().__init__(f"{code}: {message}")
        self.code, self.message, self.retry_after_s = code, message, retry_after_s
        #: The deletion's version, when a record is not found because it was deleted.
        self.version = version

    @classmethod
    def _of(cls, reply: dict) -> Error:
        error = reply["error"]
        return cls(error["code"], error["message"], reply.get("version"), error.get("retry_after_ms", 0) / 1000)

    def _after_doubt(self) -> Error:
        """Return what this refusal means when an earlier attempt may have been applied."""
        # A node looks for a repeat before it compares versions, so only a mismatch rules that out.
        if self.code in ("version_mismatch", "outcome_unknown"):
            return self
        return Error("outcome_unknown", f"an attempt may have been applied, and a later one failed with {self}")


@dataclass(frozen=True)
class Record:
    """A key at one moment. Numbers with a fraction are Decimals, so that saving them loses nothing."""

    key: str
    version: str | None
    actor: str | None
    value: Any
    #: False for an absent key. A value of None alone is JSON's null.
    exists: bool

    @classmethod
    def _of(cls, row: dict) -> Record:
        return cls(row["key"], row.get("version"), row.get("actor"), row.get("value"), "value" in row)


def _encode(value: Any) -> str:
    """Do as json.dumps does, which has no way to write a Decimal as a number."""
    if isinstance(value, Decimal) and value.is_finite():
        return str(value)
    if isinstance(value, dict):
        return "{" + ",".join(f"{_encode(_name(name))}:{_encode(item)}" for name, item in value.items()) + "}"
    if isinstance(value, (list, tuple)):
        return "[" + ",".join(map(_encode, value)) + "]"
    return json.dumps(value, ensure_ascii=False, allow_nan=False)


def _name(name: Any) -> str:
    if not isinstance(name, str):
        raise TypeError(f"a JSON object's names are strings, not {name!r}")
    return name


def _fields(options: dict) -> dict:
    """Return keyword arguments as a request's fields, with from_ as from."""
    return {name.rstrip("_"): value for name, value in options.items()}


def _record_path(key: str) -> str:
    return "/v1/records/" + urllib.parse.quote(key, safe="")


def _parse_url(url: str) -> urllib.parse.SplitResult:
    parts = urllib.parse.urlsplit(url)
    if parts.scheme not in ("http", "https") or not parts.hostname:
        raise ValueError(f"{url!r} is not a URL such as https://host:7400")
    if parts.scheme == "http" and not _is_loopback(parts.hostname):
        raise ValueError(f"{url} would get the token in the clear; beyond loopback, nodes serve https")
    return parts


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


class _Retry:
    """Pauses that grow, until a deadline."""

    def __init__(self, seconds: float):
        self._deadline, self._pause = time.monotonic() + seconds, 0.005

    def wait(self, at_least: float = 0) -> bool:
        pause = max(at_least, self._pause * random.uniform(0.5, 1.5))
        self._pause = min(2 * self._pause, 0.25)
        if time.monotonic() + pause > self._deadline:
            return False
        time.sleep(pause)
        return True


class Client:
    """A connection to a cluster through any of its nodes. Threads may share one.

    ca is the path of the cluster's ca.pem. actor is whom a delegate acts for. A call is retried for
    retry_for seconds, and a node that is silent for timeout seconds is given up.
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
        self._lock = threading.Lock()
        self._after = ""
        self._node = random.randrange(len(self._urls))
        self._idle: list[list[http.client.HTTPConnection]] = [[] for _ in self._urls]

    def close(self) -> None:
        """Close the connections that are not in use."""
        with self._lock:
            for connections in self._idle:
                while connections:
                    connections.pop().close()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def after(self) -> str:
        """The causal token. Pass it to another client's observe, to order its calls after this one's."""
        return self._after

    def observe(self, version: str) -> None:
        """Order every later call after a version or a causal token."""
        with self._lock:
            self._after = max(self._after, version)

    def get(self, key: str, *, as_of: str | None = None) -> Record:
        """Return a record, or raise an Error with the code "not_found"."""
        return Record._of(self.call("GET", _record_path(key), query={"as_of": as_of}))

    def read(self, keys: Iterable[str], *, as_of: str | None = None) -> list[Record]:
        """Return records from one snapshot, in order, absent ones included."""
        reply = self.call("POST", "/v1/read", {"keys": list(keys), "as_of": as_of}, changes=False)
        return [Record._of(row) for row in reply["records"]]

    def put(self, key: str, value: Any, **options: Any) -> str:
        """Create a record or, with if_version or overwrite, replace it. Return its version."""
        return self._write_one("PUT", key, value=value, **options)

    def patch(self, key: str, patch: Any, **options: Any) -> str:
        """Apply an RFC 7396 merge patch, with if_version or unconditional. Return the new version."""
        return self._write_one("PATCH", key, patch=patch, **options)

    def delete(self, key: str, **options: Any) -> str:
        """Delete a record, with if_version or overwrite. Return the deletion's version."""
        return self._write_one("DELETE", key, **options)

    def _write_one(self, method: str, key: str, idempotency_key: str | None = None, **body: Any) -> str:
        return self.call(method, _record_path(key), body, idempotency_key=idempotency_key)["version"]

    def write(self, writes: Iterable[dict]) -> list[str | Error]:
        """Apply up to 10,000 items of POST /v1/write, each on its own. Return each one's version or Error."""
        items = list(writes)
        body, headers = _encode({"writes": items}).encode(), {"Idempotency-Key": uuid.uuid4().hex}
        results: list[Any] = [None] * len(items)
        retry, doubted = _Retry(self._retry_for), set()
        while True:  # the whole batch goes again, so that items for one key keep their order
            try:
                rows = self._attempt("POST", "/v1/write", body, headers)["results"]
                latest = [Error._of(row) if "error" in row else row["version"] for row in rows]
            except Error as error:
                latest = [error] * len(items)
            for i, result in enumerate(latest):
                if not isinstance(results[i], str):
                    results[i] = result
                if isinstance(result, Error) and result.code == "outcome_unknown":
                    doubted.add(i)
            pauses = [r.retry_after_s for r in results if isinstance(r, Error) and r.code in _TRANSIENT]
            if not pauses or not retry.wait(max(pauses)):
                return [r._after_doubt() if i in doubted and isinstance(r, Error) else r for i, r in enumerate(results)]

    def scan(self, prefix: str = "", *, as_of: str | None = None) -> Iterator[Record]:
        """Yield the records under a prefix, in key order, from one snapshot."""
        query = {"prefix": prefix, "as_of": as_of, "limit": _PAGE_ROWS}
        while True:
            page = self.call("GET", "/v1/records", query=query)
            yield from map(Record._of, page["records"])
            if "cursor" not in page:
                return
            query["cursor"] = page["cursor"]

    def audit(self, **filters: Any) -> Iterator[dict]:
        """Yield the changes that match the fields of POST /v1/audit, causes before effects. Write from as from_."""
        body = {"limit": _PAGE_ROWS, **_fields(filters)}
        while True:
            page = self.call("POST", "/v1/audit", body, changes=False)
            yield from page["changes"]
            if "cursor" not in page:
                return
            body["cursor"] = page["cursor"]

    def feed(self, **filters: Any) -> Iterator[tuple[list[dict], str]]:
        """Yield pages of changes without end, each with the cursor to resume from once it is handled."""
        body = {"limit": _PAGE_ROWS, **_fields(filters)}
        while True:
            page = self.call("POST", "/v1/audit/feed", body, changes=False)
            yield page["changes"], page["cursor"]
            # The first call does not wait: with from_now, a retry of it would start later.
            body = {"wait_ms": _FEED_WAIT_MS, **body, "cursor": page["cursor"]}

    def edit(self, function: Callable[[Editor], T], *, run: str | None = None, reason: str | None = None) -> T:
        """Call function with an Editor, and return what it does.

        If a save finds that its record has changed, function is called again from the start. Saves
        are not atomic together, so once one has been applied, the error is raised instead.
        """
        retry = _Retry(self._retry_for)
        while True:
            editor = Editor(self, run, reason)
            try:
                return function(editor)
            except Error as error:
                if error.code not in _RACED or not editor._outrun or editor._saved or not retry.wait():
                    raise

    def call(self, method: str, path: str, body: dict | None = None, *, query: dict | None = None,
             idempotency_key: str | None = None, changes: bool | None = None) -> dict:
        """Make any call of the API, with retries. Unless changes says otherwise, all but GET may have an effect."""
        changes = method != "GET" if changes is None else changes
        key = uuid.uuid4().hex if idempotency_key is None else idempotency_key
        headers = {"Idempotency-Key": key.encode()} if changes else {}
        if parameters := {name: value for name, value in (query or {}).items() if value is not None}:
            path += "?" + urllib.parse.urlencode(parameters, doseq=True)
        data = None if body is None else _encode(body).encode()
        retry, doubted = _Retry(self._retry_for), False
        while True:
            try:
                return self._attempt(method, path, data, headers)
            except Error as error:
                doubted = doubted or error.code == "outcome_unknown"
                if error.code in _TRANSIENT and retry.wait(error.retry_after_s):
                    continue
                if error.code == "outcome_unknown" and not changes:
                    raise Error("unavailable", error.message) from error
                if doubted and changes:
                    raise error._after_doubt() from None
                raise

    def _attempt(self, method: str, path: str, body: bytes | None, headers: dict) -> dict:
        node = self._node
        try:
            reply = self._exchange(node, method, path, body, headers)
            if "error" in reply:
                raise Error._of(reply)
            return reply
        except Error as error:
            if error.code in ("unavailable", "outcome_unknown"):
                self._node = (node + 1) % len(self._urls)
            raise

    def _exchange(self, node: int, method: str, path: str, body: bytes | None, headers: dict) -> dict:
        connection, headers = self._connection(node), {**self._headers, **headers}
        if self._after:
            headers["Recant-After"] = self._after
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            reply = json.loads(response.read(), parse_float=Decimal)
        except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
            connection.close()
            self.close()  # the idle ones have most likely gone the same way
            raise Error("outcome_unknown", f"{self._urls[node].netloc} gave no reply: {error!r}") from error
        self.observe(response.getheader("Recant-After", ""))
        if not response.will_close:
            with self._lock:
                self._idle[node].append(connection)
        if response.status != 200 and "error" not in reply:
            raise Error("outcome_unknown", f"{self._urls[node].netloc} gave the status {response.status}")
        return reply

    def _connection(self, node: int) -> http.client.HTTPConnection:
        with self._lock:
            while self._idle[node]:
                connection = self._idle[node].pop()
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
        connection.sock.settimeout(self._timeout)
        return connection


def _readable(connection: http.client.HTTPConnection) -> bool:
    with selectors.DefaultSelector() as selector:
        selector.register(connection.sock, selectors.EVENT_READ)
        return bool(selector.select(0))


class Editor:
    """One run of an edit. It notes what is read, and declares it on what is saved."""

    def __init__(self, client: Client, run: str | None, reason: str | None):
        self._client, self._labels = client, {"run": run, "reason": reason}
        self._reads: dict[tuple[str, str], None] = {}  # a set that keeps its order
        # What a save of each key must find: its first read, or this edit's last save.
        self._base: dict[str, str | None] = {}
        self._outrun = False  # someone else changed a key between its read and its save
        self._saved = False  # a save was applied, or may have been

    def get(self, key: str) -> Record:
        """Do as Client.get does. Finding a record deleted counts as reading the deletion."""
        try:
            record = self._client.get(key)
        except Error as error:
            if error.code == "not_found":
                self._note(key, error.version)
            raise
        self._note(key, record.version)
        return record

    def read(self, keys: Iterable[str]) -> list[Record]:
        """Do as Client.read does."""
        records = self._client.read(keys)
        for record in records:
            self._note(record.key, record.version)
        return records

    def put(self, key: str, value: Any) -> str:
        """Replace a record that the edit has read, or create one."""
        return self._save("PUT", key, value=value)

    def patch(self, key: str, patch: Any) -> str:
        """Apply a merge patch to a record that the edit has read."""
        return self._save("PATCH", key, patch=patch)

    def delete(self, key: str) -> str:
        """Delete a record that the edit has read."""
        return self._save("DELETE", key)

    def _note(self, key: str, version: str | None) -> None:
        self._base.setdefault(key, version)
        if version:
            self._reads[key, version] = None

    def _save(self, method: str, key: str, **content: Any) -> str:
        known, base = key in self._base, self._base.get(key)
        if method != "PUT" and not known:
            raise Error("invalid", f"the edit must read {key!r} before it patches or deletes it")
        if method != "PUT" and base is None:
            raise Error("not_found", f"there is no record {key!r}")
        reads = [{"key": k, "version": v} for k, v in self._reads if (k, v) != (key, base)]
        try:
            version = self._client._write_one(method, key, if_version=base, reads=reads, **self._labels, **content)
        except Error as error:
            self._saved = self._saved or error.code == "outcome_unknown"
            self._outrun = self._outrun or (known and error.code in _RACED)
            raise
        self._base[key], self._saved = version, True
        return version
