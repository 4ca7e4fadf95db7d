"""What the model in client/model_test.go leaves out of edits and transactions. `go test ./python` runs these on a cluster."""

import asyncio
import contextlib
import datetime
import enum
import multiprocessing
import os
import threading
import time
import unittest
import uuid
import unittest.mock
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from decimal import Decimal

import recant
from test_recant import connect, meanwhile, proxy


def create_in_an_edit(key: str) -> str:
    with connect() as client:
        return client.edit(lambda edit: edit.put(key, 1))


class Runs(unittest.TestCase):
    def setUp(self) -> None:
        self.client = connect()
        self.addCleanup(self.client.close)

    def test_a_run_that_saves_nothing_gives_its_turn_back(self) -> None:
        self.client.put("unspent/there", 1)
        for key, run in ("unspent/there", self.client.edit), ("unspent/absent", self.client.transact):
            with self.subTest(key), unittest.mock.patch.object(recant, "_LEAST_TURN_S", 10), unittest.mock.patch.object(recant, "_BUSY_S", 600):
                self.client._note_busy(key)
                with contextlib.suppress(recant.Error):
                    run(lambda handle: handle.get(key))
                written = self.client.call("PUT", "/v1/records/" + key, {"value": 2, "overwrite": True})
                self.assertNotIn("out_of_turn", written)

    def test_the_loser_of_a_race_for_a_number_takes_the_next(self) -> None:
        self.client.partition("next/")
        self.client.put("next/{1}/counter", 0)
        raced = []

        def invoice(tx: recant.Transaction) -> int:
            number = tx.get("next/{1}/counter").value + 1
            if not raced:
                raced.append(True)
                meanwhile(self.client.transact, invoice)
            tx.put(f"next/{{1}}/{number}", {})  # the node names the first condition that fails
            tx.put("next/{1}/counter", number)
            return number

        self.assertEqual(self.client.transact(invoice), 2)

    def test_quick_transactions_do_not_starve_a_slow_one(self) -> None:
        keys, done = ["starved/b", "starved/a"], threading.Event()
        self.client.write({"op": "put", "key": key, "value": 0} for key in keys)

        def add(tx: recant.Transaction, some: list[str], work_s: float) -> None:
            for record in tx.read(some):
                time.sleep(work_s)
                tx.put(record.key, record.value + 1)

        def quickly(key: str) -> None:
            with connect() as other:
                while not done.is_set():
                    other.transact(lambda tx: add(tx, [key], 0))

        with ThreadPoolExecutor() as pool:
            rivals = pool.map(quickly, keys)
            try:
                self.client.transact(lambda tx: add(tx, keys, 0.05))
            finally:
                done.set()
            list(rivals)

    def test_an_edit_may_look_back_at_its_own_snapshot(self) -> None:
        def look_back(edit: recant.Editor) -> None:
            moment = edit.read(["back"]).as_of
            edit.patch("back", {"n": 2})
            edit.patch("back", {"was": edit.get("back", as_of=moment).value["n"]})

        self.client.put("back", {"n": 1})
        self.client.edit(look_back)
        self.assertEqual(self.client.get("back").value, {"n": 2, "was": 1})

    def test_a_failure_on_reads_that_cannot_be_checked_is_not_passed_on(self) -> None:
        def fail(tx: recant.Transaction) -> None:
            tx.read(["unchecked/1", "unchecked/2"])
            self.client._send = unittest.mock.Mock(side_effect=recant.Error("unavailable", "no leader"))
            raise ValueError("the books do not add up")

        self.assertRaisesRegex(recant.Error, "^unavailable", self.client.transact, fail)

    def test_a_save_after_the_function_has_returned_is_refused(self) -> None:
        self.assertRaisesRegex(recant.Error, "^invalid", self.client.transact(lambda tx: tx).put, "late", 1)

    def test_a_function_changes_nothing_past_its_handle(self) -> None:
        client, fee = self.client, {"op": "put", "key": "nested/fee", "value": 1, "overwrite": True}
        with connect() as other:
            changes = [lambda: client.put("nested/fee", 1, overwrite=True), lambda: client.write([fee]), lambda: client.commit([fee]),
                       lambda: client.call("POST", "/v1/write", {"writes": [fee]}),
                       *(lambda inner=inner: inner(lambda handle: handle.put("nested/fee", 1))
                         for inner in (client.edit, client.transact, other.edit, other.transact))]
            for run in client.edit, client.transact:
                for change in changes:
                    self.assertRaisesRegex(recant.Error, "^invalid: .* each time", run, lambda _: change())
            self.assertFalse(client.read("nested/fee")[0].exists)
            client.transact(lambda _: other.put("nested/log", 1))

    def test_a_function_may_call_what_only_reads(self) -> None:
        client = self.client
        version = client.put("reads/rate", 5)
        with connect() as other:
            for run in client.edit, client.transact:
                for inner in client.edit, client.transact, other.edit, other.transact:
                    self.assertEqual(run(lambda _: inner(lambda handle: handle.get("reads/rate").value)), 5)
                    self.assertRaisesRegex(recant.Error, "^invalid", run, lambda _: inner(lambda _: client.put("reads/fee", 1)))
                run(lambda _: client.commit([], checks=[{"key": "reads/rate", "version": version}]))
                self.assertEqual(run(lambda _: client.call("POST", "/v1/audit/summary", {"prefix": "reads/", "by": ["actor"]}))["total"], 1)

    def test_a_process_that_was_forked_in_a_function_may_write_later(self) -> None:
        with ProcessPoolExecutor(1, mp_context=multiprocessing.get_context("fork")) as pool:
            self.client.edit(lambda _: pool.submit(pow, 2, 3).result())  # its first use forks
            self.assertEqual(pool.submit(create_in_an_edit, "pooled").result(), self.client.get("pooled").version)

    def test_a_query_takes_what_has_a_text_of_its_own(self) -> None:
        name = uuid.uuid4()
        version = self.client.put(f"{name}/1", 1)
        self.assertEqual([record.version for record in self.client.scan(name)], [version])
        before = datetime.datetime.fromtimestamp(int(version, 16) // 10**9 - 1, datetime.timezone.utc)
        self.assertEqual(list(self.client.scan(name, as_of=before)), [])
        self.assertRaises(TypeError, self.client.scan_page, object())

    def test_a_reader_lists_two_prefixes_at_one_moment(self) -> None:
        token = self.client.call("POST", "/v1/tokens", {"subject": "ann", "roles": ["writer"]})["token"]
        ann = recant.Client(os.environ["RECANT_ADDR"], token, retry_for=60)
        self.addCleanup(ann.close)
        self.client.create_index("permitted", "permitted/b/", "n")
        ann.put("permitted/b/1", {"n": 1})
        first = ann.query_page("permitted", equals=2)
        ann.put("permitted/b/2", {"n": 1})
        at = {"as_of": first.as_of, "permit": first.permit}

        def look(reader: recant.Client | recant.Editor) -> None:
            for records in reader.scan("permitted/b/", **at), reader.query("permitted", equals=1, **at), reader.read(["permitted/b/1", "permitted/b/2"], **at):
                self.assertEqual([record.key for record in records if record.exists], ["permitted/b/1"])

        look(ann)
        ann.edit(lambda edit: (look(edit), edit.put("permitted/sum", 1)))
        with self.assertRaises(recant.Error) as refusal:
            ann.scan_page("permitted/b/", as_of=first.as_of)
        self.assertEqual(refusal.exception.code, "forbidden")

    def test_a_task_that_outlives_a_function_may_write(self) -> None:
        async def later() -> str:
            return self.client.put("outlives", 1)

        async def handler() -> str:
            [task] = self.client.transact(lambda _: [asyncio.ensure_future(later())])
            return await task

        self.assertEqual(asyncio.run(handler()), self.client.get("outlives").version)

    def test_a_function_that_leaves_its_work_for_later_is_refused(self) -> None:
        async def coroutine(handle: recant.Editor) -> None:
            handle.put("deferred", 1)

        def generator(handle: recant.Editor) -> object:
            yield handle.put("deferred", 1)

        async def async_generator(handle: recant.Editor) -> object:
            yield handle.put("deferred", 1)

        for run in self.client.edit, self.client.transact:
            for function in coroutine, generator, async_generator, lambda handle: coroutine(handle), lambda handle: handle.scan("deferred"):
                self.assertRaisesRegex(TypeError, "outside the run", run, function)

    def test_a_handle_ends_with_its_function(self) -> None:
        self.client.write({"op": "put", "key": f"ended/{i}", "value": 1} for i in range(2))
        for run in self.client.edit, self.client.transact:
            handle, begun, _ = run(lambda handle: (handle, rows := handle.scan("ended/"), next(rows)))
            for use in (lambda: handle.put("ended/new", 1), lambda: handle.get("ended/0"), lambda: handle.read(["ended/0"]),
                        lambda: list(handle.scan("ended/none")), lambda: next(begun)):
                self.assertRaisesRegex(recant.Error, "^invalid: the function has returned", use)

    def test_a_string_is_one_key(self) -> None:
        self.client.put("single", 1)
        for records in self.client.read("single"), *(run(lambda handle: handle.read("single")) for run in (self.client.edit, self.client.transact)):
            self.assertEqual([(record.key, record.value) for record in records], [("single", 1)])

    def test_an_enum_stands_for_its_value_or_is_refused(self) -> None:
        name = enum.Enum("Name", {"KEY": "enum/1", "PREFIX": "enum/", "FIELD": "premium"}, type=str)
        plain = enum.Enum("Plain", {"PREFIX": "enum/", "FIELD": "premium"})
        rate = enum.Enum("Rate", {"LOW": "0.5"}, type=Decimal)
        self.client.put(name.KEY, {name.FIELD: rate.LOW, "plan": "gold"})
        for fields in [name.FIELD], name.FIELD:
            for record in (self.client.get(name.KEY, fields=fields), next(self.client.scan(name.PREFIX, fields=fields)),
                           self.client.edit(lambda edit: edit.get(name.KEY, fields=fields))):
                self.assertEqual(record.value, {"premium": Decimal("0.5")})
        self.assertRaises(TypeError, self.client.get, name.KEY, fields=[plain.FIELD])
        self.assertRaises(TypeError, self.client.scan_page, plain.PREFIX)

    def test_the_path_of_a_url_is_used(self) -> None:
        paths = []
        with proxy(lambda forward: forward(), lambda path: paths.append(path) or path.removeprefix("/a%20b/recant")) as url:
            for base in "/a b/recant", "/a%20b/recant/":
                with recant.Client(url + base, os.environ["RECANT_TOKEN"]) as client:
                    self.assertEqual(client.put("gateway", 1, overwrite=True), client.get("gateway").version)
            for unusable in url + "?tenant=1", url + "/#/records", url.replace("//", "//ann:secret@"):
                self.assertRaises(ValueError, recant.Client, unusable, "token")
        self.assertEqual(set(paths), {"/a%20b/recant/v1/write", "/a%20b/recant/v1/records/gateway"})

    def test_a_copy_of_a_part_cannot_be_put_back(self) -> None:
        version = self.client.put("part", {"a": 1, "b": 2})
        part = self.client.get("part", fields="a").value
        for value in part.copy(), part | {"a": 3}:
            self.assertRaisesRegex(recant.Error, "only a part", self.client.put, "part", value, if_version=version)

    def test_a_node_refuses_a_put_that_declares_only_a_part(self) -> None:
        client = self.client
        version = client.put("form/1", {"a": 1, "b": 2})
        parts = [read.read_set for read in (client.get("form/1", fields="a"), client.read(["form/1"], fields="a"), client.scan_page("form/", fields="a"))]
        for part in parts:
            self.assertRaisesRegex(recant.Error, "only a part", client.put, "form/1", {"a": 3}, if_version=version, read_sets=[part])
        for run in client.edit, client.transact:
            run(lambda handle: (handle.declare(*parts), handle.put("form/1", handle.get("form/1").value)))
        self.assertEqual([len(change.get("reads", ())) for change in client.audit(keys=["form/1"])], [0, 1, 2])  # each version once

    def test_a_failed_wait_does_not_deny_an_index(self) -> None:
        with unittest.mock.patch.object(self.client, "call", side_effect=[{"state": "building"}, recant.Error("unavailable", "no leader")]):
            self.assertRaisesRegex(recant.Error, "^outcome_unknown", self.client.create_index, "waited", "waited/", "n")

    def test_own_saves_match_a_query_as_they_would_on_a_node(self) -> None:
        values = [None, False, True, 0, 1, 1.0, Decimal("10e-1"), 0.1, Decimal("0.1"), 2, "1", "é", "", [1], {"a": 1},
                  *(recant.RawNumber(text + "9" * 20) for text in ("1e", "-1e", "1e-", "0e"))]
        self.client.write({"op": "put", "key": f"match/{i}", "value": {"a.b": {"c": value}}} for i, value in enumerate(values))
        self.client.put("match/flat", {"a.b": 1})
        self.client.create_index("match", "match/", '"a.b".c')
        records = list(self.client.scan("match/"))
        for bounds in [*({name: value} for name in ("equals", "from_", "to") for value in (True, 0, 0.1, 1, "1")),
                       {"equals": None}, {"from_": 1, "to": 2}, {"from_": 1, "to": None}]:
            lookup = recant._Lookup(self.client, "match", bounds)
            self.assertEqual({r.key for r in records if lookup.holds(r)}, {r.key for r in self.client.query("match", **bounds)}, bounds)
