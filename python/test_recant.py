"""These tests need a cluster. `go test ./python` starts one and runs them."""

import os
import socket
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import recant


def connect(kind=recant.Client, **options):
    return kind(os.environ["RECANT_ADDR"], os.environ["RECANT_TOKEN"], **{"retry_for": 60, **options})


class Forgetful(recant.Client):
    """Loses the replies to its next few requests."""

    lose = 0

    def _exchange(self, *request):
        reply = super()._exchange(*request)
        if self.lose:
            self.lose -= 1
            raise recant.Error("outcome_unknown", "the reply was lost")
        return reply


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
    def test_odd_keys_and_values_come_back(self):
        value = {"z": Decimal("1200.10"), "big": 10**30, "fine": Decimal("0.1234567890123456789012"), "é": [None, True, "\n😀"]}
        for key in ["odd/../a b?#%2F", "..", "odd/é"]:
            self.client.put(key, value)
            self.assertEqual(repr(self.client.get(key).value), repr(value))
        self.client.put("null", None)
        self.assertEqual([r.exists for r in self.client.read(["null", "never"])], [True, False])
        self.assertRaises(ValueError, self.client.put, "nan", float("nan"))
        self.assert_fails("invalid", self.client.put, "typo", 1, overwite=True)

    def test_lists_span_pages(self):
        keys = [f"many/{n:04}" for n in range(2500)]
        results = self.client.write({"op": "put", "key": key, "value": 1, "run": "many"} for key in [*keys, keys[0]])
        self.assertEqual(results.pop().code, "exists")
        self.assertEqual([(r.key, r.version) for r in self.client.scan("many/")], list(zip(keys, results)))
        self.assertEqual(len(list(self.client.audit(run="many", from_=min(results)))), len(keys))

    def test_the_feed_resumes(self):
        _, cursor = next(self.client.feed(prefix="fed/", from_now=True))
        self.client.put("fed/1", 1)
        changes, _ = next(self.client.feed(prefix="fed/", cursor=cursor))
        self.assertEqual([change["key"] for change in changes], ["fed/1"])

    def test_the_causal_token_is_kept_and_sent(self):
        version = self.client.put("cause", 1)
        self.assertGreaterEqual(self.client.after, version)
        self.client.observe("7000000000000000")
        self.assert_fails("invalid", self.client.get, "cause")  # the node saw a token from the future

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

    def test_an_edit_is_not_run_again_after_a_save(self):
        self.client.put("race/b", 0)

        def outrun(edit):
            edit.get("race/b")
            edit.put("race/a", 1)
            self.client.put("race/b", 1, overwrite=True)
            edit.put("race/b", 2)

        self.assert_fails("version_mismatch", self.client.edit, outrun)
        self.assertEqual(len(self.history("race/b")), 2)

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
