"""What the model in client/model_test.go leaves out of edits and transactions. `go test ./python` runs these on a cluster."""

import threading
import time
import unittest
import unittest.mock
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import recant
from test_recant import connect


class Runs(unittest.TestCase):
    def setUp(self) -> None:
        self.client = connect()
        self.addCleanup(self.client.close)

    def test_the_loser_of_a_race_for_a_number_takes_the_next(self) -> None:
        self.client.partition("next/")
        self.client.put("next/{1}/counter", 0)
        raced = []

        def invoice(tx: recant.Transaction) -> int:
            number = tx.get("next/{1}/counter").value + 1
            if not raced:
                raced.append(True)
                self.client.transact(invoice)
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
