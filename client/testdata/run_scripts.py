"""Run the scripts of model_test.go through the Python client, as model_run_test.go does through Go's, and print their outcomes."""

import contextvars
import json
import os
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import recant

recant._PAGE_ROWS = 2
client = recant.Client(os.environ["RECANT_ADDR"], os.environ["RECANT_TOKEN"], retry_for=60)


class Script:
    def __init__(self, script: dict):
        self.id, self.transact, self.steps = script["ID"], script["Transact"], script["Steps"]
        self.prefix, self.runs = f"python/{self.id}/", 0
        self.shown: list[tuple[int, int]] = []
        self.lists: dict[str, Iterator[recant.Record]] = {}

    def outcome(self) -> dict:
        code = ""
        try:
            (client.transact if self.transact else client.edit)(self.run)
        except recant.Error as error:
            code = "raced" if error.code in ("exists", "version_mismatch") else error.code
        return {"Runs": self.runs, "Shown": self.shown, "Error": code}

    def run(self, handle: recant.Editor | recant.Transaction) -> None:
        self.runs, self.shown, self.lists, failure = self.runs + 1, [], {}, None
        for step in self.steps:
            try:
                if self.runs == 1 if step["Do"] == "rival" else not failure:
                    self.do(handle, step["Do"], step["Key"], step["Value"])
            except recant.Error as error:
                if error.code != "not_found":
                    failure = error
                elif step["Do"] in ("get", "peek"):
                    self.shown.append((step["Key"], 0))
        if failure:
            raise failure

    def do(self, handle: recant.Editor | recant.Transaction, kind: str, number: int, value: int) -> None:
        key, document = f"{self.prefix}{number}", {"n": value, "in": {"group": 2 * self.id + value % 2}}
        if kind == "rival" and value:  # as another thread of the same client would
            contextvars.Context().run(client.put, key, document, overwrite=True)
        elif kind == "rival":
            contextvars.Context().run(client.delete, key, overwrite=True)
        elif kind in ("get", "peek"):
            self.shown.append((number, getattr(handle, kind, handle.get)(key).value["n"]))
        elif kind in ("scan", "query"):
            group = 2 * self.id + 1
            bounds = {"equals": group} if self.id % 3 else {"from_": group, "to": group + 1}
            rows = self.lists.pop(kind, None) or (handle.scan(self.prefix) if kind == "scan" else handle.query("python", **bounds))
            if record := next(rows, None):
                self.lists[kind] = rows
                self.shown.append((int(record.key[-1]), record.value["n"]))
        elif kind != "put" and not self.transact and not dict(self.shown).get(number):
            return
        elif kind == "delete":
            handle.delete(key)
            self.shown.append((number, 0))
        else:
            getattr(handle, kind)(key, document)
            self.shown.append((number, value))


with ThreadPoolExecutor(16) as pool:
    json.dump(list(pool.map(Script.outcome, map(Script, json.load(sys.stdin)))), sys.stdout)
