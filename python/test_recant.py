"""These tests need a cluster. `go test ./python` starts one and runs them."""

import contextlib
import contextvars
import enum
import http.server
import itertools
import json
import multiprocessing
import os
import posixpath
import pickle
import socket
import threading
import time
import unittest
import unittest.mock
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from typing import Any

import recant


def connect(kind=recant.Client, **options):
    return kind(os.environ["RECANT_ADDR"], os.environ["RECANT_TOKEN"], **{"retry_for": 60, **options})


def meanwhile(function: Callable[..., Any], *args: Any, **options: Any) -> Any:
    """Do what somebody else would while an edit's or a transaction's function runs."""
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(contextvars.Context().run, function, *args, **options).result()


class Forgetful(recant.Client):
    """Loses the replies to its next few requests."""

    lose = 0

    def _exchange(self, *request):
        reply = super()._exchange(*request)
        if self.lose:
            self.lose -= 1
            raise recant.Error("outcome_unknown", "the reply was lost")
        return reply


Reply = tuple[int, dict[str, str], bytes]


@contextlib.contextmanager
def proxy(answer: Callable[[Callable[[], Reply]], Reply], rewrite: Callable[[str], str] = str) -> Iterator[str]:
    """Yield the URL of a server that leaves each request to answer, which may call its argument to pass it on to a node."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def handle_any(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))

            def forward() -> Reply:
                url = os.environ["RECANT_ADDR"].split(",")[0] + rewrite(self.path)
                try:
                    response = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                        urllib.request.Request(url, body, dict(self.headers), method=self.command))
                except urllib.error.HTTPError as error:
                    response = error
                with response:
                    return response.status, {"Recant-After": response.headers["Recant-After"]}, response.read()

            status, headers, text = answer(forward)
            self.send_response(status)
            for name, value in {**headers, "Content-Length": str(len(text))}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(text)

        do_GET = do_PUT = do_POST = handle_any

        def log_message(self, *_: Any) -> None:
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def cut_off(_: Callable[[], Reply]) -> Reply:
    """Answer a batch of one write as a node does that cannot reach its peers."""
    results = [{"key": "k", "error": {"code": "unavailable", "message": "no leader with a majority was found"}}]
    return 200, {"Recant-After": "0000000000000001"}, json.dumps({"results": results}).encode()


class WithClient(unittest.TestCase):
    def setUp(self):
        self.client = connect(Forgetful)
        self.addCleanup(self.client.close)

    def assert_fails(self, code, function, *args, **options):
        with self.assertRaises(recant.Error) as caught:
            function(*args, **options)
        self.assertEqual(caught.exception.code, code)

    def history(self, key):
        return list(self.client.audit(keys=[key]))


class Calm(WithClient):
    def undo(self, run):
        """Return the key that each conflict is because of."""
        path = "/v1/rollbacks/" + self.client.call("POST", "/v1/rollbacks", {"select": {"run": run}})["id"]
        while self.client.call("GET", path)["state"] != "complete":
            time.sleep(0.02)
        return {c["key"]: c["because"]["key"] for c in self.client.call("GET", path + "/conflicts")["conflicts"]}

    def test_an_edit_and_a_transaction_settle_conflicts(self):
        for key in ("mend/1", "mend/2"):
            self.client.put(key, 6, if_version=self.client.put(key, 5, run="to-mend"))
        rollback = self.client.call("POST", "/v1/rollbacks", {"select": {"run": "to-mend"}})["id"]
        while self.client.call("GET", "/v1/rollbacks/" + rollback)["state"] != "complete":
            time.sleep(0.02)
        self.assertEqual([(c["bad"], c["current"]) for c in self.client.conflicts(rollback, values=True)], [(5, 6)] * 2)
        self.client.edit(lambda edit: edit.put("mend/1", edit.get("mend/1").value - 5), resolves=rollback)
        self.client.transact(lambda tx: tx.put("mend/2", tx.get("mend/2").value - 5), resolves=rollback)
        self.assertEqual([(c["state"], c["current"]) for c in self.client.conflicts(rollback, values=True)], [("resolved", 1)] * 2)

    def test_a_long_conflict_list_is_asked_for_ahead_and_outlasts_a_failure(self):
        bad, keys = self.client.put("long", 1, run="to-list"), [f"long/{i:02}" for i in range(13)]
        self.client.call("POST", "/v1/write", {"writes": [{"op": "put", "key": key, "value": 1, "reads": [{"key": "long", "version": bad}]} for key in keys]})
        rollback = self.client.call("POST", "/v1/rollbacks", {"select": {"run": "to-list"}})["id"]
        asked, third_asked = itertools.count(1), threading.Event()

        def answer(forward: Callable[[], Reply]) -> Reply:
            if (request := next(asked)) == 3:
                third_asked.set()
            return (502, {}, b"no node") if request == 4 else forward()

        with proxy(answer) as url, recant.Client(url, os.environ["RECANT_TOKEN"]) as behind, unittest.mock.patch.multiple(recant, _PAGE_ROWS=2, _MOST_PAGE_ROWS=2):
            conflicts = behind.conflicts(rollback)
            listed = list(itertools.islice(conflicts, 3))
            self.assertTrue(third_asked.wait(60))
            self.assertEqual([c["key"] for c in [*listed, *conflicts]], keys)

    def test_a_proxy_that_refuses_encoded_slashes_serves_every_key(self):
        keys = ["slash/a b/1", "slash//2"]
        for key in keys:
            self.client.put(key, key)
        with proxy(lambda forward: forward(), lambda path: "/nowhere" if "%2F" in path else path) as url, recant.Client(url, os.environ["RECANT_TOKEN"]) as behind:
            self.assertEqual([behind.get(key).value for key in keys], keys)

    def test_a_proxy_that_tidies_paths_gives_no_other_record(self):
        for key in ("tidy/a/b", "tidy/a//b", "tidy/c//d"):
            self.client.put(key, key)
        with proxy(lambda forward: forward(), lambda path: posixpath.normpath(path.replace("%2F", "/"))) as url:
            behind = recant.Client([url], os.environ["RECANT_TOKEN"])
            self.assertEqual([behind.get(key).value for key in ("tidy/a//b", "tidy/c//d")], ["tidy/a//b", "tidy/c//d"])
            with self.assertRaisesRegex(recant.Error, "not_found"):
                behind.get("tidy/x/../a/b")

    def test_an_older_whole_read_does_not_make_up_for_a_part(self):
        old = self.client.put("parted/1", {"n": 1})
        self.client.patch("parted/1", {"holder": "Ann"}, if_version=old)

        def put_back(edit: recant.Editor, **present: object) -> None:
            value = edit.get("parted/1", as_of=old).value
            edit.read(["parted/1"], **present)
            edit.put("parted/1", value)

        for field in "n", "missing":
            with self.assertRaisesRegex(recant.Error, "only a part"):
                self.client.edit(lambda edit: put_back(edit, fields=[field]))
        self.client.edit(lambda edit: put_back(edit, values=False))

    def test_a_transaction_settles_a_record_that_stays_deleted(self):
        self.client.delete("gone/1", if_version=self.client.put("gone/1", 5, if_version=self.client.put("gone/1", 1), run="then-gone"))
        rollback = self.client.call("POST", "/v1/rollbacks", {"select": {"run": "then-gone"}})["id"]
        while self.client.call("GET", "/v1/rollbacks/" + rollback)["state"] != "complete":
            time.sleep(0.02)
        for key, resolves in (("gone/1", None), ("gone/never", rollback)):
            with self.assertRaises(recant.Error) as refusal:
                self.client.transact(lambda tx, key=key: tx.delete(key), resolves=resolves)
            self.assertEqual(refusal.exception.code, "not_found")
        self.client.transact(lambda tx: tx.delete("gone/1"), resolves=rollback)
        self.assertEqual([c["state"] for c in self.client.conflicts(rollback)], ["resolved"])

    def test_a_rollback_follows_an_edits_scans_and_reads_of_the_past(self):
        self.client.write({"op": "put", "key": f"sum/claim/{i:04}", "value": 1} for i in range(2500))
        good = self.client.after
        bad = self.client.delete("sum/claim/2499", overwrite=True, run="bad-claim")

        def total(edit):
            edit.put("sum/all", sum(claim.value for claim in edit.scan("sum/claim/")))

        def first(edit):
            edit.put("sum/first", next(edit.scan("sum/claim/")).value)

        self.client.edit(total)
        self.client.edit(first)
        self.client.edit(lambda edit: edit.put("sum/none", len(list(edit.scan("sum/claim/2499")))))
        self.client.edit(lambda edit: edit.put("sum/before", len(list(edit.scan("sum/claim/", as_of=good)))))
        self.client.edit(lambda edit: edit.put("sum/was", edit.get("sum/claim/2499", as_of=good).value))
        self.client.edit(lambda edit: edit.put("sum/then", edit.read(["sum/claim/2499"], as_of=bad)[0].exists))
        (scan,) = self.history("sum/all")[0]["scans"]
        self.assertEqual((set(scan), scan["prefix"]), ({"prefix", "as_of"}, "sum/claim/"))
        self.assertEqual(self.history("sum/first")[0]["scans"][0]["through"], "sum/claim/0000")
        self.assertEqual(self.undo("bad-claim"), dict.fromkeys(["sum/all", "sum/none", "sum/then"], "sum/claim/2499"))

    def test_a_rollback_follows_lookups(self):
        self.client.write({"op": "put", "key": f"due/{i:04}", "value": {"day": i % 2 or None}} for i in range(2500))
        self.assertEqual(self.client.create_index("due", "due/", "day")["state"], "ready")
        self.assertEqual([record.key for record in self.client.query_page("due", equals=None, limit=2)], ["due/0000", "due/0002"])
        self.client.patch("due/2499", {"day": 9}, unconditional=True, run="bad-day")
        self.client.edit(lambda edit: edit.put("due-soon", len(list(edit.query("due", from_=1, to=2)))))
        self.client.transact(lambda transaction: transaction.put("due-late", len(list(transaction.query("due", from_=5)))))
        self.client.edit(lambda edit: edit.put("due-never", len(list(edit.query("due", equals=None)))))
        self.assertEqual([record.value for record in self.client.read(["due-soon", "due-late", "due-never"])], [1249, 1, 1250])
        self.assertEqual(self.undo("bad-day"), dict.fromkeys(["due-soon", "due-late"], "due/2499"))
        self.assert_fails("invalid", self.client.transact, lambda transaction: (transaction.put("due/new", {}), list(transaction.query("due", equals=7))))
        self.client.delete_index("due")
        self.assertEqual(self.client.indexes(), [])

    def test_if_clean_refuses_work_on_a_value_that_was_marked(self) -> None:
        self.client.put("clean/rate", 9, run="unclean")
        path = "/v1/rollbacks/" + self.client.call("POST", "/v1/rollbacks", {"select": {"run": "unclean"}, "dry_run": True, "mark": True})["id"]
        while self.client.call("GET", path)["state"] != "planned":
            time.sleep(0.02)
        self.assert_fails("marked", self.client.put, "clean/rate", 1, overwrite=True, if_clean=True)

        def bill(handle: recant.Editor | recant.Transaction) -> None:
            handle.put("clean/bill", handle.get("clean/rate").value)

        def bill_after_the_cancel(handle: recant.Editor) -> None:
            rate = handle.get("clean/rate").value
            with connect() as operator:
                operator.call("POST", path + "/cancel")
            handle.put("clean/bill", rate)

        self.assert_fails("marked", self.client.transact, bill, if_clean=True)
        self.assert_fails("marked", self.client.edit, bill_after_the_cancel, if_clean=True)
        self.client.transact(bill, if_clean=True)

    def test_a_replay_takes_the_other_branch_and_reports_exact_sums(self) -> None:
        def bill(handle: recant.Editor | recant.Transaction, who: str) -> None:
            handle.put(f"again/bill/{who}", {"due": handle.get("again/policy/" + who).value["premium"]})

        def charge(transaction: recant.Transaction, args: dict) -> None:
            due = sum(record.value["due"] for record in transaction.scan("again/bill/"))
            if due > 100:
                transaction.put("again/warning", args["text"])
                transaction.put("again/letter", [])
            else:
                cheap = [record.key for record in transaction.query("again", to=50)]
                transaction.put("again/letter", [args["text"], *cheap])
            transaction.patch("again/account", {"owed": due})

        self.client.create_index("again", "again/policy/", "premium")
        self.client.put("again/account", {"owed": 0, "name": "Ann"})
        for who, premium in ("a", Decimal("0.1")), ("b", Decimal("0.2")):
            version = self.client.put("again/policy/" + who, {"premium": premium})
            self.client.put("again/policy/" + who, {"premium": 1000 * premium}, if_version=version, run="again")
            self.client.edit(lambda edit: bill(edit, who), intent=("bill", who))
        self.client.transact(lambda transaction: charge(transaction, {"text": "hello"}), intent=("charge", {"text": "hello"}))
        path = "/v1/rollbacks/" + (rollback := self.client.call("POST", "/v1/rollbacks", {"select": {"run": "again"}})["id"])
        while self.client.call("GET", path)["state"] != "complete":
            time.sleep(0.02)

        lacking = self.client.replay(rollback, {"bill": bill, "charge": lambda *_: 1 / 0}, dry_run=True)
        self.assertEqual([(row["key"], row["left_open"]) for row in lacking.left_open], [("again/account", "failed"), ("again/letter", "failed"), ("again/warning", "failed")])
        self.assertEqual([row["left_open"] for row in self.client.replay(rollback, {}).left_open], 5 * ["no_function"])
        for dry_run in True, False:
            self.assertEqual(self.client.get("again/account").value["owed"], 300)
            report = self.client.replay(rollback, {"bill": bill, "charge": charge}, dry_run=dry_run)
            self.assertEqual((report.settled, report.left_open), (5, []))
            self.assertEqual(report.totals, {("again/", "due"): Decimal("-299.7"), ("again/", "owed"): Decimal("-299.7")})
        self.assertEqual([record.value for record in self.client.read(["again/account", "again/letter", "again/warning"])],
                         [{"owed": Decimal("0.3"), "name": "Ann"}, ["hello", "again/policy/a", "again/policy/b"], None])
        self.assertEqual(list(self.client.conflicts(rollback, state="open")), [])
        self.client.delete_index("again")

    def replayed(self, name: str, functions: dict[str, Callable[..., object]], args: object = None) -> recant.ReplayReport:
        """Run each function as an edit on a premium of 100 that a job has made 1000, undo the job, and replay."""
        version = self.client.put(f"{name}/policy", {"premium": 100, "address": {"city": "Hull", "street": "High"}})
        self.client.patch(f"{name}/policy", {"premium": 1000}, if_version=version, run=name)
        for intent, function in functions.items():
            self.client.edit(lambda edit: function(edit, args), intent=(intent, args))
        path = "/v1/rollbacks/" + (rollback := self.client.call("POST", "/v1/rollbacks", {"select": {"run": name}})["id"])
        while self.client.call("GET", path)["state"] != "complete":
            time.sleep(0.02)
        return self.client.replay(rollback, functions)

    def test_a_replay_gets_the_arguments_that_were_given(self) -> None:
        for args in 1.15, [(1, 2)], {"day": enum.IntEnum("Day", "MON").MON}, {1: 2}, 10**5000:
            self.assert_fails("invalid", self.client.edit, lambda edit: edit.put("args/refused", 1), intent=("f", args))
            self.assert_fails("invalid", self.client.put, "args/refused", 1, intent=("f", args))
        given = {"n": [5, Decimal(5), Decimal("1.150"), Decimal("1E+2"), Decimal("-0"), "5", True, None]}
        self.replayed("args", {"f": lambda edit, args: edit.put("args/seen", [edit.get("args/policy").value["premium"], repr(args)])}, given)
        self.assertEqual(self.client.get("args/seen").value, [100, repr(given)])

    def test_every_write_takes_an_intent_as_a_pair(self) -> None:
        self.client.put("pair/1", 1, intent=("pay", [1]))
        self.client.commit([{"op": "put", "key": "pair/2", "value": 1}], intent=("pay", [1]))
        self.assertEqual([change["intent"] for change in self.client.audit(prefix="pair/")], 2 * [{"name": "pay", "args": [1]}])

    def test_a_replay_reads_named_fields(self) -> None:
        fields = ["premium", "address.city", "address.none", "premium.none"]
        report = self.replayed("named", {
            "get": lambda edit, _: edit.put("of-named/get", edit.get("named/policy", fields=fields).value),
            "read": lambda edit, _: edit.put("of-named/read", edit.read(["named/policy"], fields=fields)[0].value),
            "scan": lambda edit, _: edit.put("of-named/scan", next(edit.scan("named/", fields=fields)).value)})
        self.assertEqual(report.left_open, [])
        self.assertEqual([record.value for record in self.client.scan("of-named/")], 3 * [{"premium": 100, "address": {"city": "Hull"}}])

    def test_a_bad_save_in_a_replay_fails_only_its_own_work(self) -> None:
        def saving(key: str, good_key: str, good: object) -> Callable[[recant.Editor, None], object]:
            return lambda edit, _: edit.put(good_key, good) if edit.get("bad-save/policy").value["premium"] == 100 else edit.put(key, 0)

        bad = {"set": {1}, "nan": float("nan"), "names": {1: 2}, "half": "\ud800"}
        functions = {name: saving("bad-save/" + name, "bad-save/" + name, value) for name, value in {**bad, "good": 1}.items()}
        report = self.replayed("bad-save", {**functions, "no-key": saving("bad-save/no-key", "", 1)})
        self.assertEqual({row["key"]: row["left_open"] for row in report.left_open}, {"bad-save/" + name: "failed" for name in [*bad, "no-key"]})
        self.assertEqual(self.client.get("bad-save/good").value, 1)

    def test_a_replay_runs_no_more_calls_than_fit_a_turn(self) -> None:
        ran = []
        calls = 100 * [{"intent": {"name": "large"}, "records": []}]
        results = list(self.client._rerun(calls, {"large": lambda tx, _: ran.append(tx.put("k", "x" * 1_000_000))}))
        self.assertEqual((len(results), len(ran)), (5, 5))

    def test_a_refused_write_names_its_request(self) -> None:
        with self.assertRaises(recant.Error) as refused:
            self.client.delete("never/there", overwrite=True)
        self.assertTrue(refused.exception.request_id)

    def test_a_guard_refuses_by_name(self) -> None:
        self.client.put("guarded/1", {"cents": -1})
        self.assertEqual(self.client.try_guard("guarded/", rule="after.cents >= 0")["breaches"], 1)
        with self.assertRaisesRegex(recant.Error, "is empty"):
            self.client.set_guard("cents", "guarded/", rule="after.cents >= 0", actors=[])
        self.client.set_guard("cents", "guarded/", rule="after.cents >= 0")
        with self.assertRaises(recant.Error) as refused:
            self.client.put("guarded/2", {"cents": -1})
        self.assertEqual((refused.exception.code, refused.exception.guard), ("guard_violated", "cents"))
        self.assertEqual(self.client.guards()[0]["breaches"]["count"], 1)
        self.client.delete_guard("cents")
        self.client.put("guarded/2", {"cents": -1})

    def test_an_edit_declares_just_the_range_that_it_scanned(self):
        self.client.write({"op": "put", "key": f"range/{i}", "value": i} for i in range(6))
        self.client.edit(lambda edit: edit.put("ranged", [record.value for record in edit.scan("range/", after="range/1", through="range/35")]))
        self.assertEqual(self.client.get("ranged").value, [2, 3])
        (scan,) = self.history("ranged")[0]["scans"]
        self.assertEqual((scan["after"], scan["through"]), ("range/1", "range/35"))

    def test_a_save_is_conditional_on_a_scan_and_not_on_the_past(self):
        old = self.client.put("base/a", {"n": 1})
        runs = []

        def add(edit):
            edit.get("base/a", as_of=old)
            self.assert_fails("invalid", edit.patch, "base/a", {})
            runs.append({record.key: record.value for record in edit.scan("base/")})
            if len(runs) == 1:
                meanwhile(self.client.put, "base/b", {"n": 2})
            if len(runs) == 2:
                meanwhile(self.client.put, "base/b", {"n": 3}, overwrite=True)
            edit.put("base/b", {"n": sum(value["n"] for value in runs[-1].values())})

        self.client.edit(add)
        self.assertEqual((len(runs), self.client.get("base/b").value), (3, {"n": 4}))

    def test_an_edit_runs_again_if_an_absent_record_appears_between_its_reads(self):
        reads = {"read": lambda edit, key: edit.read([key]), "scan": lambda edit, key: list(edit.scan(key))}
        for read, save in itertools.product(reads, ("put", "patch", "put after a deletion")):
            key, runs = f"appears/{read}/{save}", []

            def change(edit):
                runs.append(reads[read](edit, key))
                if len(runs) == 1:
                    meanwhile(self.client.put, key, {})
                edit.read([key])
                if len(runs) == 1 and save == "put after a deletion":
                    meanwhile(self.client.delete, key, overwrite=True)
                getattr(edit, save.split()[0])(key, {"n": 1})

            with self.subTest(key):
                self.client.edit(change)
                self.assertEqual(len(runs), 2)

    def test_a_checkpoint_may_be_larger_than_other_bodies(self):
        with proxy(lambda _: (200, {"Recant-After": "0000000000000001"}, b"{}")) as url, recant.Client(url, "t", retry_for=0) as client:
            for path in "/v1/verify", "/v1/checkpoints":
                self.assertEqual(client.call("POST", path, {"checkpoint": "x" * (17 << 20)}), {})

    def test_a_gap_gives_a_warning(self):
        gap = {"epoch": 1, "first_shard": 0, "last_shard": 84, "from": "2027-01-08T17:48:50Z", "to": "2027-01-08T17:49:50Z"}
        page = json.dumps({"as_of": "0000000000000001", "changes": [], "records": [], "cursor": "c", "gaps": [gap]}).encode()
        with proxy(lambda _: (200, {"Recant-After": "0000000000000001"}, page)) as url, recant.Client(url, "t") as client:
            for ask in lambda: next(client.feed())[0], lambda: client.read(["k"]):
                with self.assertWarnsRegex(recant.GapWarning, "recovery 1 .* shards 0-84"):
                    self.assertEqual(ask().gaps, [gap])

    def test_no_retry_follows_a_long_suspension(self):
        attempts, wall = [], time.time

        def lose(_):
            attempts.append(1)
            return 504, {}, b""

        with proxy(lose) as url, recant.Client(url, "t", retry_for=1) as client:
            with unittest.mock.patch("time.time", lambda: wall() + 600 * len(attempts)):
                self.assert_fails("outcome_unknown", client.put, "k", 1)
        self.assertEqual(len(attempts), 1)

    def test_a_request_past_a_limit_is_refused_and_not_left_in_doubt(self):
        with connect(retry_for=0) as client:
            self.assert_fails("too_large", client.put, "huge", "x" * (17 << 20))
            self.assert_fails("too_large", client.put, "k" * 100_000, 1)
        with proxy(lambda _: (413, {}, b"<html>Request Entity Too Large</html>")) as url, recant.Client(url, "t", retry_for=0) as client:
            self.assert_fails("too_large", client.put, "k", 1)

    def test_read_sets_carry_reads_to_another_client(self):
        self.client.put("web/rate", 1, run="bad-web")
        self.client.put("web/gone", 1)
        self.client.delete("web/gone", overwrite=True, run="bad-web")
        with self.assertRaises(recant.Error) as gone:
            self.client.get("web/gone")
        scan = self.client.scan("web/go")
        self.assertEqual(list(scan), [])
        with connect() as other:
            other.put("bill/get", 1, read_sets=[self.client.get("web/rate").read_set])
            other.put("bill/404", 1, read_sets=[gone.exception.read_set])
            other.put("bill/scan", 1, read_sets=scan.read_sets)
            other.put("bill/page", 1, read_sets=[self.client.scan_page("web/r", limit=1).read_set])
            other.put("bill/clean", 1, read_sets=[self.client.read(["web/never"]).read_set])
            other.edit(lambda edit: (edit.declare(self.client.read(["web/rate"]).read_set), edit.put("bill/edit", 1)))
        self.assertEqual(self.undo("bad-web"), {"bill/get": "web/rate", "bill/404": "web/gone", "bill/scan": "web/gone",
                                                "bill/page": "web/rate", "bill/edit": "web/rate"})

    def test_odd_keys_and_values_come_back(self):
        value = {"z": Decimal("1200.10"), "big": 10**30, "fine": Decimal("0.1234567890123456789012"), "é": [None, True, "\n😀"]}
        for key in ["odd/../a b?#%2F", "..", "odd/é"]:
            self.client.put(key, value)
            self.assertEqual(repr(self.client.get(key).value), repr(value))
        self.client.put("null", None)
        self.assertEqual([r.exists for r in self.client.read(["null", "never"])], [True, False])
        self.assertRaises(ValueError, self.client.put, "nan", float("nan"))
        self.assert_fails("invalid", self.client.put, "typo", 1, overwite=True)

    def test_some_fields_can_be_read_and_patched_but_not_put(self):
        client, key = self.client, "fields/1"
        version = client.put(key, {"premium": 1, "home": {"city": "Hull", "street": "Quay"}})
        part = client.get(key, fields="home.city")
        self.assertEqual((part.value, part.partial), ({"home": {"city": "Hull"}}, True))
        self.assertEqual([r.value for r in client.scan("fields/", fields=iter(["premium"]))], [{"premium": 1}])
        self.assertEqual([(r.version, r.exists, r.value) for r in client.read([key, "fields/2"], values=False)],
                         [(version, True, {}), (None, False, None)])
        with self.assertRaisesRegex(recant.Error, "only a part"):
            client.put(key, client.read([key], values=False)[0].value, if_version=version)
        with self.assertRaisesRegex(recant.Error, "only a part"):
            client.put(key, part.value, if_version=part.version)
        client.put("copy of fields", part.value)
        for read in (lambda e: e.get(key, fields=["premium"]), lambda e: e.read([key], values=False), lambda e: list(e.scan("fields/", fields=["x"]))):
            with self.assertRaisesRegex(recant.Error, "only a part"):
                client.edit(lambda e: (read(e), e.put(key, {"premium": 2})))
            client.edit(lambda e: (read(e), e.patch(key, {"premium": 2})))
        self.assertEqual(client.get(key).value, {"premium": 2, "home": {"city": "Hull", "street": "Quay"}})

    def test_lists_span_pages(self):
        keys = [f"many/{n:04}" for n in range(2500)]
        results = self.client.write({"op": "put", "key": key, "value": 1, "run": "many"} for key in [*keys, keys[0]])
        self.assertEqual(results.pop().code, "exists")
        self.assertEqual([(r.key, r.version) for r in self.client.scan("many/")], list(zip(keys, results)))
        self.assertEqual(len(list(self.client.audit(run="many", from_=min(results)))), len(keys))

    def test_an_empty_list_does_not_widen_a_filter(self):
        for call in (lambda: next(self.client.audit(keys=[]), None), lambda: next(self.client.feed(actor=[])),
                     lambda: self.client.call("GET", "/v1/rollbacks/rb-none/conflicts", query={"actor": []})):
            with self.assertRaises(recant.Error) as caught:
                call()
            self.assertEqual(caught.exception.code, "invalid")

    def test_the_feed_resumes(self):
        _, cursor = next(self.client.feed(prefix="fed/", from_now=True))
        self.client.put("fed/1", 1)
        changes, _ = next(self.client.feed(prefix="fed/", cursor=cursor))
        self.assertEqual([change["key"] for change in changes], ["fed/1"])

    def test_the_feeds_parts_add_up(self):
        keys = [f"shared-feed/{i}" for i in range(20)]
        for key in keys:
            self.client.put(key, 1)
        parts = [[change["key"] for change in next(self.client.feed(prefix="shared-feed/", part=part, parts=2))[0]] for part in (1, 2)]
        self.assertTrue(all(parts))
        self.assertCountEqual(parts[0] + parts[1], keys)
        with self.assertRaises(recant.Error) as caught:
            next(self.client.feed(part=0, parts=0))
        self.assertEqual((caught.exception.code, len(caught.exception.request_id)), ("invalid", 32))

    def test_a_feed_from_now_starts_at_the_call(self):
        for key, options in (("now/plain", {}), ("now/waiting", {"wait_ms": 10_000})):
            with unittest.mock.patch.object(self.client, "call", wraps=self.client.call) as call:
                feed = self.client.feed(prefix=key, from_now=True, **options)
            self.assertEqual([sent.args[2].get("wait_ms", 0) for sent in call.call_args_list], [0])
            self.client.put(key, 1)
            self.assertEqual(next(changes for changes, _ in feed if changes)[0]["key"], key)

    def test_the_wait_that_a_feed_asks_for_is_not_silence(self):
        _, cursor = next(self.client.feed(prefix="quiet/", from_now=True))

        def last_limit_s() -> float:
            return self.client._own.idle[self.client._node][-1].sock.gettimeout()

        next(self.client.feed(prefix="quiet/", cursor=cursor, wait_ms=250))
        self.assertEqual(last_limit_s(), 10.25)
        self.client.read(["quiet/1"])
        self.assertEqual(last_limit_s(), 10)
        self.assert_fails("invalid", next, self.client.feed(wait_ms="soon"))

    def test_the_causal_token_is_kept_and_sent(self):
        version = self.client.put("cause", 1)
        self.assertGreaterEqual(self.client.after, version)
        self.client.observe("7000000000000000")
        self.assert_fails("invalid", self.client.get, "cause")  # the node saw a token from the future

    def test_a_bad_causal_token_fails_one_call(self):
        with connect() as other:
            good = other.put("token", 1)
        self.assert_fails("invalid", self.client.observe, "undefined")
        self.client.observe("ffffffffffffffff")
        self.assert_fails("invalid", self.client.get, "token")
        self.client.observe("7000000000000000")
        self.client.observe(good)
        self.assert_fails("invalid", self.client.get, "token")
        self.assertTrue(good <= self.client.after < "7000000000000000")
        self.assertEqual(self.client.get("token").version, good)

    def test_a_child_has_connections_of_its_own(self):
        keys = [f"fork/{n}" for n in range(4)]
        for key in keys:
            self.client.put(key, key)
        self.client.get(keys[0])

        def read(key):
            assert all(self.client.get(key).value == key for _ in range(100))

        children = [multiprocessing.get_context("fork").Process(target=read, args=(key,), daemon=True) for key in keys]
        for child in children:
            child.start()
        read(keys[0])
        for child in children:
            child.join()
        self.assertEqual([child.exitcode for child in children], [0] * len(keys))

    def test_an_error_passes_between_processes(self):
        for error in recant.Error("overloaded", "wait", "0000000000000001", 2), recant.PartlyApplied([("k", "1")], ["j"], "why"):
            copy = pickle.loads(pickle.dumps(error))
            self.assertEqual((type(copy), str(copy), vars(copy)), (type(error), str(error), vars(error)))

    def test_a_proxys_page_leaves_the_outcome_unknown(self):
        pages = [(504, b'{"error":{"code":"GatewayTimeout","message":"late"}}'), (504, b'{"status":504,"error":"Gateway Timeout"}'),
                 (503, b'{"error":{"code":"unavailable","message":"upstream"}}'), (504, b"d\xe9lai"), (200, b'{"ok":true}'), (502, b"[]")]
        for n, (status, page) in enumerate(pages):
            with self.subTest(page), proxy(lambda forward: (forward(), (status, {}, page))[1]) as url:
                client = recant.Client(url, os.environ["RECANT_TOKEN"], retry_for=0)
                self.assert_fails("outcome_unknown", client.put, f"gateway/{n}", 1)
                self.assertEqual(client.write([{"op": "put", "key": f"gateway/batch/{n}", "value": 1}])[0].code, "outcome_unknown")

    def test_no_write_goes_by_a_method_that_a_proxy_may_send_again(self):
        sent = []
        exchange = self.client._exchange
        with unittest.mock.patch.object(self.client, "_exchange", lambda *request: (sent.append(request), exchange(*request))[1]):
            self.client.delete("resent", if_version=self.client.put("resent", 1))
            self.client.edit(lambda edit: edit.put("resent", 2))
            self.client.write([{"op": "put", "key": "resent/batch", "value": 1}])
        self.assertEqual({method for _, method, *_ in sent} - {"GET"}, {"POST"})
        self.assertEqual([headers for *_, headers in sent if headers], [])  # nor with an Idempotency-Key

    def test_a_batch_leaves_a_node_that_is_cut_off(self):
        with proxy(cut_off) as url, recant.Client([url, os.environ["RECANT_ADDR"].split(",")[0]], os.environ["RECANT_TOKEN"]) as client:
            client._node = 0
            self.assertEqual(client.write([{"op": "put", "key": "cut", "value": 1}]), [self.client.get("cut").version])

    def test_a_batch_through_call_does_not_hide_a_lost_attempt(self):
        with proxy(cut_off) as url, Forgetful(url, "token", retry_for=60) as client:
            client.lose = 1
            waits = iter([True])
            with unittest.mock.patch.object(recant._Retry, "wait", lambda *_: next(waits, False)):
                reply = client.call("POST", "/v1/write", {"writes": [{"op": "put", "key": "k", "value": 1}]})
        self.assertEqual(reply["results"][0]["error"]["code"], "outcome_unknown")

    def test_an_edit_declares_what_a_failed_condition_told_it(self):
        self.client.put("told/payout", 0, run="bad-told")

        def settle(edit):
            self.assert_fails("exists", edit.put, "told/payout", 500)
            edit.put("told/claim", "already paid")

        self.client.edit(settle)
        self.assertEqual(self.undo("bad-told"), {"told/claim": "told/payout"})

    def test_a_rollback_follows_an_edits_reads(self):
        self.client.put("tax/rate", Decimal("0.5"), run="bad-rate")
        self.client.put("tax/gone", 1)
        gone = self.client.delete("tax/gone", overwrite=True)
        self.client.put("tax/policy", {"premium": 100})

        def apply_tax(edit):
            self.assert_fails("not_found", edit.get, "tax/gone")
            self.assert_fails("invalid", edit.patch, "tax/policy", {})
            premium = edit.get("tax/policy").value["premium"]
            edit.patch("tax/policy", {"tax": premium * edit.get("tax/rate").value})

        with connect(actor="Zoë 林") as delegate:
            delegate.edit(apply_tax, reason="tax")
        change = self.history("tax/policy")[-1]
        self.assertEqual((change["actor"], change["reason"], change["value"]["tax"]), ("Zoë 林", "tax", 50))
        self.assertEqual([read["key"] for read in change["reads"]], ["tax/policy", "tax/gone", "tax/rate"])
        self.assertEqual(change["reads"][1]["version"], gone)

        path = "/v1/rollbacks/" + self.client.call("POST", "/v1/rollbacks", {"select": {"run": "bad-rate"}})["id"]
        while self.client.call("GET", path)["state"] != "complete":
            time.sleep(0.02)
        conflicts = self.client.call("GET", path + "/conflicts")["conflicts"]
        self.assertEqual([(c["key"], c["kind"]) for c in conflicts], [("tax/policy", "derived")])
        deadline = time.monotonic() + 60
        while not self.client.get("tax/policy").open_conflicts and time.monotonic() < deadline:
            time.sleep(0.05)  # the mark can lag
        shown = [self.client.get("tax/policy"), *self.client.read(["tax/policy"]), *self.client.scan("tax/policy")]
        self.assertEqual([record.open_conflicts for record in shown], 3 * [(path.split("/")[-1],)])

    def test_edits_of_a_busy_record_take_turns(self):
        self.client.put("busy/n", 0)
        runs = []

        def increment(edit):
            n = edit.get("busy/n").value
            runs.append(n)
            time.sleep(0.005)
            edit.put("busy/n", n + 1)

        requests, exchange = [], self.client._exchange
        self.client._exchange = lambda *request: (requests.append(request[2]), exchange(*request))[1]
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda _: self.client.edit(increment), range(80)))
        self.assertEqual(self.client.get("busy/n").value, 80)
        self.assertEqual([change["value"] for change in self.history("busy/n")], list(range(81)))
        self.assertTrue(any("turn_ms=" in path for path in requests), f"80 edits ran {len(runs)} times, with no turn")

    def test_a_quick_editor_does_not_starve_a_slow_one(self):
        for key, read in ("slow/get", lambda edit, key: edit.get(key)), ("slow/read", lambda edit, key: edit.read([key])[0]):
            self.client.put(key, 0)
            done = threading.Event()

            def quickly():
                with connect() as other:
                    while not done.is_set():
                        other.edit(lambda edit: edit.put(key, edit.get(key).value + 1))

            def slowly(edit):
                value = read(edit, key).value
                time.sleep(0.1)  # its work
                edit.put(key, value + 1)

            with self.subTest(key), ThreadPoolExecutor() as pool:
                quick = pool.submit(quickly)
                try:
                    self.client.edit(slowly)
                finally:
                    done.set()
                quick.result()

    def test_an_edit_is_not_run_again_after_a_save(self):
        self.client.put("race/b", 0)

        def outrun(edit):
            edit.get("race/b")
            edit.put("race/a", 1)
            meanwhile(self.client.put, "race/b", 1, overwrite=True)
            edit.put("race/b", 2)

        with self.assertRaises(recant.PartlyApplied) as caught:
            self.client.edit(outrun)
        error = caught.exception
        self.assertEqual((error.code, error.saves), ("partly_applied", [("race/a", self.client.get("race/a").version)]))
        self.assertEqual(error.__cause__.code, "version_mismatch")
        self.assertNotIn("read it again", str(error))
        self.assertEqual(len(self.history("race/b")), 2)
        self.assert_fails("partly_applied", self.client.edit, lambda edit: (edit.put("race/c", 1), 1 / 0))

    def test_numbers_that_python_cannot_hold_are_read_and_saved_again(self):
        texts = ["9" * 4301, "-" + "1" * 100_000, "1e9999999999999999999", "-1.5E-9999999999999999999"]
        body = ('{"value":{"n":[' + ",".join(texts) + "]}}").encode()
        _, cursor = next(self.client.feed(prefix="huge/", from_now=True))
        self.client._attempt("PUT", "/v1/records/huge/1", body, {})
        want = {"n": [Decimal(texts[0]), Decimal(texts[1]), recant.RawNumber(texts[2]), recant.RawNumber(texts[3])]}
        self.assertEqual([record.value for record in self.client.scan("huge/")], [want])
        self.assertEqual(next(self.client.feed(prefix="huge/", cursor=cursor))[0][0]["value"], want)
        self.client.edit(lambda edit: edit.put("huge/1", edit.get("huge/1").value))
        self.assertEqual([change["value"] for change in self.history("huge/1")], [want, want])
        self.client.put("huge/2", 10**5000)
        self.assertEqual(self.client.get("huge/2").value, 10**5000)
        self.assertRaises(ValueError, recant.RawNumber, '1,"other":2')

    def test_a_lost_reply_adds_no_version(self):
        self.client.lose = 2
        versions = [self.client.put("lost", 1, overwrite=True)]
        self.client.lose = 2
        versions += self.client.write([{"op": "put", "key": "lost", "value": n, "overwrite": True} for n in (2, 3)])
        self.assertEqual([change["version"] for change in self.history("lost")], versions)
        self.client.lose = 1
        self.assert_fails("outcome_unknown", self.client.put, "lost", 4)

    def test_a_node_that_is_down_applied_nothing(self):
        with socket.socket() as unheard:
            unheard.bind(("127.0.0.1", 0))
            url = f"http://127.0.0.1:{unheard.getsockname()[1]}"
            self.assert_fails("unavailable", recant.Client(url, "token", retry_for=0.1).put, "k", 1)

    def test_a_token_is_never_sent_in_the_clear(self):
        self.assertRaises(ValueError, recant.Client, "http://db1.invalid:7400", "token")  # no connection is made

    def test_tls_checks_the_certificate(self):
        url, token = os.environ["RECANT_TLS_ADDR"], os.environ["RECANT_TOKEN"]
        with recant.Client(url, token, ca=os.environ["RECANT_CA"]) as trusting:
            self.assertEqual(trusting.put("tls", 1), trusting.get("tls").version)
        self.assert_fails("unavailable", recant.Client(url, token, retry_for=0).get, "tls")


class Routing(WithClient):
    def setUp(self):
        super().setUp()
        self.asked, exchange = [], self.client._exchange
        self.client._exchange = lambda *request: (self.asked.append(request), exchange(*request))[1]

    def learn_routes(self, key):
        while self.client._leader(key) is None:
            self.client._routes_due = 0

    def test_keys_go_to_the_leaders_of_the_shards_that_hold_them(self):
        case = json.loads(os.environ["RECANT_SHARDS"])
        routes = recant._Routes({
            "shards": case["shards"], "partitions": case["partitions"],
            "nodes": [{"http": f"https://DB{n}:7400"} for n in range(case["shards"])],
            "groups": [{"first_shard": n, "replicas": [n, 0]} for n in range(case["shards"])],
        }, [recant._parse_url(f"https://db{n}:7400") for n in range(case["shards"])])
        self.assertEqual({key: routes.leader(key) for key in case["keys"]}, case["keys"])

    def test_single_calls_go_to_the_leader(self):
        for n in range(20):
            key = f"led/é?{n}"
            for call in (lambda: self.client.put(key, n), lambda: self.client.get(key)):
                self.learn_routes(key)
                self.client._routes_due, leader = float("inf"), self.client._routes.leader(key)
                self.asked.clear()
                call()
                self.assertEqual(self.asked[0][0], leader)

    def test_a_leader_that_was_not_given_is_not_called(self):
        routes = recant._Routes(self.client.call("GET", "/v1/routes"), [recant._parse_url("https://balancer:7400")])
        self.assertEqual({routes.leader(str(n)) for n in range(50)}, {None})

    def test_a_call_goes_round_a_silent_leader(self):
        self.learn_routes("silent")
        self.client._routes_due, leader = float("inf"), self.client._routes.leader("silent")
        with socket.create_server(("127.0.0.1", 0)) as silent:
            self.client.close()
            self.client._urls[leader] = recant._parse_url("http://127.0.0.1:%d" % silent.getsockname()[1])
            self.asked.clear()
            version = self.client.put("silent", 1)
        (first, *_, patience, _), (second, *_) = self.asked[:2]
        self.assertEqual((first, patience), (leader, 1))
        self.assertNotEqual(second, leader)
        self.assertIsNone(self.client._routes)
        self.assertEqual([change["version"] for change in self.history("silent")], [version])


class Recovering(WithClient):
    def test_a_plan_is_applied_once(self):
        self.client.put("before", 1)
        self.assert_fails("not_found", self.client.plan_recovery, "n9")
        plan = self.client.plan_recovery()
        self.assertEqual((plan["epoch"], plan["fenced"], plan["loses"]), (1, [], False))
        self.assert_fails("invalid", self.client.recover, "another")
        for _ in range(2):
            self.assertEqual(self.client.recover(plan["id"], reason="a rehearsal")["plan"]["epoch"], 1)
        self.assertEqual(self.client.get("before").value, 1)


class WhileNodesCrash(WithClient):
    def test_no_edit_is_lost_or_doubled(self):
        self.client.put("counter", 0)
        calm = threading.Event()

        def count():
            edits = 0
            while not calm.is_set():
                self.client.edit(lambda edit: edit.put("counter", edit.get("counter").value + 1))
                edits += 1
            return edits

        with ThreadPoolExecutor() as pool:
            counters = [pool.submit(count) for _ in range(4)]
            try:
                print("editing", flush=True)
                input()  # the crashes are over
            finally:
                calm.set()
        total = sum(counter.result() for counter in counters)
        self.assertGreater(total, 0)
        self.assertEqual([change["value"] for change in self.history("counter")], list(range(total + 1)))


class Transactions(unittest.TestCase):
    def setUp(self):
        self.client = connect(Forgetful)
        self.addCleanup(self.client.close)
        self.client.partition("bank/")

    def test_contended_transfers_each_apply_once(self):
        cash, savings = "bank/{1}/cash", "bank/{1}/savings"
        self.client.lose = 1
        self.client.commit([{"op": "put", "key": key, "value": {"balance": 0}} for key in (cash, savings)])

        def transfer(transaction):
            for key, amount in ((cash, -2), (savings, 1), (savings, 1)):
                transaction.patch(key, {"balance": transaction.get(key).value["balance"] + amount})

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda _: self.client.transact(transfer), range(12)))
        self.assertEqual([record.value["balance"] for record in self.client.read([cash, savings])], [-24, 24])
        self.assertIn("bank/", self.client.partitions())

    def test_a_scan_shows_what_the_run_has_saved_since_it_began(self):
        self.client.commit([{"op": "put", "key": "bank/{3}/" + name, "value": 1} for name in "abc"])

        def walk(transaction):
            for record in transaction.scan("bank/{3}/"):
                if record.key == "bank/{3}/a":
                    transaction.patch("bank/{3}/b", 2)
                    transaction.delete("bank/{3}/c")
                yield record.value

        self.assertEqual(self.client.transact(lambda transaction: list(walk(transaction))), [1, 2])

    def test_creating_and_deleting_a_record_needs_it_to_be_absent(self):
        self.client.put("bank/{4}/a", 1)
        with self.assertRaisesRegex(recant.Error, "^exists"):
            self.client.transact(lambda transaction: (transaction.put("bank/{4}/a", 2), transaction.delete("bank/{4}/a")))

    def test_what_was_only_read_is_checked_and_declared(self):
        seen = []
        self.client.put("bank-rate", 1)

        def copy_limit(transaction):
            transaction.peek("bank-rate")
            seen.append(transaction.read(["bank/{2}/limit"])[0].value)
            if len(seen) == 1:
                meanwhile(self.client.put, "bank/{2}/limit", 7)
            transaction.put("bank/{2}/copy", seen[-1])
            return transaction

        [change] = self.client.audit(txn=self.client.transact(copy_limit).txn)
        self.assertEqual((seen, [read["key"] for read in change["reads"]]), ([None, 7], ["bank-rate", "bank/{2}/limit"]))
        with self.assertRaises(recant.Error) as caught:
            self.client.transact(lambda transaction: transaction.put("bank/{2}/copy", 0))
        self.assertEqual((caught.exception.code, caught.exception.key), ("exists", "bank/{2}/copy"))
