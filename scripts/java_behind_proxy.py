#!/usr/bin/env python3
"""Load java/example's service through HAProxy with TLS while each node restarts, and check the books.

    PYTHONPATH=python unshare --net scripts/java_behind_proxy.py RECANT [TERM|KILL]

It needs root, for a network namespace of its own, and Debian's haproxy, iproute2 and libjackson2-databind-java.
"""

import contextlib
import itertools
import json
import os
import pathlib
import random
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from typing import Any

import recant

JAVA = pathlib.Path(__file__).resolve().parent.parent / "java"
JACKSON = ":".join(f"/usr/share/java/jackson-{name}.jar" for name in ("databind", "core", "annotations"))
PROXY, SERVICE_PORT, POLICIES, CALLERS = "https://localhost:27443", 27480, 200, 8
AMOUNT = Decimal("0.10")


def ask(action: str, name: Any, body: str = "") -> Any:
    with urllib.request.urlopen(f"http://127.0.0.1:{SERVICE_PORT}/{action}/{name}", body.encode()) as reply:
        return json.load(reply, parse_float=Decimal)


def until(condition: Callable[[], Any]) -> None:
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if condition():
                return
        time.sleep(0.1)
    raise TimeoutError


def await_ready(node: int) -> None:
    until(lambda: urllib.request.urlopen(f"https://10.0.0.{node}:27400/readyz", context=ssl.create_default_context(cafile="cluster/ca.pem")))


def load(stop: threading.Event) -> list[tuple[str, int, float, str | None]]:
    """Return each call's action, policy, time and failure."""
    calls = []
    while not stop.is_set():
        [action] = random.choices(["show", "tax", "pay", "renewals", "history", "retax"], [400, 200, 300, 50, 49, 1])
        policy, began, failure = int(POLICIES * random.random() ** 2), time.monotonic(), None
        try:
            reply = ask(action, policy % 10 if action == "renewals" else policy, str(AMOUNT))
            if action == "renewals" and len(reply) != POLICIES // 10 or action == "retax" and reply != POLICIES:
                failure = f"a wrong answer: {reply}"
        except OSError as error:
            failure = error.read().decode() if isinstance(error, urllib.error.HTTPError) else repr(error)
        calls.append((action, policy, time.monotonic() - began, failure))
    return calls


def main(program: str, how: signal.Signals, cleanup: contextlib.ExitStack) -> bool:
    def start(*command: str, **env: str) -> subprocess.Popen:
        process = cleanup.enter_context(subprocess.Popen(command, env=os.environ | env, stderr=cleanup.enter_context(open("log", "a"))))
        cleanup.callback(process.kill)
        return process

    def node(n: int) -> subprocess.Popen:
        return start(program, "node", "--dir", f"cluster/n{n}", "--tls-cert", "cert.pem", "--tls-key", "key.pem", "--stop-notice", "2s", "--mark-dir", ".")

    if [name for _, name in socket.if_nameindex() if name.startswith(("eth", "en", "wl"))]:
        sys.exit("run it in a network namespace of its own")
    subprocess.run(["bash", "-ec", """
        ip link set lo up; for n in 1 2 3; do ip address add 10.0.0.$n dev lo; done
        openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -addext subjectAltName=DNS:localhost -keyout key.pem -out cert.pem 2>log
        cat cert.pem key.pem >proxy.pem
        "$0" init --dir cluster --node n1=10.0.0.1:27400 --node n2=10.0.0.2:27400 --node n3=10.0.0.3:27400 >log
        javac -encoding UTF-8 -cp "$1" -d classes -sourcepath "$2/src/main/java" "$2/example/PolicyService.java"
        """, program, JACKSON, JAVA], check=True)
    nodes = {n: node(n) for n in (1, 2, 3)}
    for n in nodes:
        await_ready(n)
    start("haproxy", "-db", "-f", str(JAVA / "example/haproxy.cfg"))
    token = pathlib.Path("cluster/admin.token").read_text()
    client = recant.Client(PROXY, token, ca="cert.pem")
    client.put("rates/tax", Decimal("0.12"))
    client.create_index("renewals", "policy/", "renews")
    start("java", "-cp", f"classes:{JACKSON}", "example.PolicyService", RECANT_ADDR=PROXY, RECANT_TOKEN=token, RECANT_CA="cert.pem", PORT=str(SERVICE_PORT))
    until(lambda: ask("changes", "") == 0)
    for n in range(POLICIES):
        ask("create", n, f'{{"premium": {100 + n}.50, "tax": 0, "paid": 0, "renews": "{n % 10}"}}')

    stop = threading.Event()
    with ThreadPoolExecutor(CALLERS) as pool, contextlib.ExitStack() as ending:
        ending.callback(stop.set)
        callers = [pool.submit(load, stop) for _ in range(CALLERS)]
        time.sleep(5)
        for n in nodes:
            nodes[n].send_signal(how)
            nodes[n].wait()
            nodes[n] = node(n)
            await_ready(n)
            time.sleep(3)
    calls = list(itertools.chain(*(caller.result() for caller in callers)))

    failures = Counter(failure for *_, failure in calls if failure)
    paid = Counter(policy for action, policy, _, failure in calls if action == "pay" and not failure)
    lines = Counter(int(record.key.split("/")[1]) for record in client.scan("payment/"))
    books = lines == paid and all(ask("show", n)["paid"] == paid[n] * AMOUNT for n in range(POLICIES))
    saves = POLICIES + sum({"tax": 1, "pay": 1, "retax": POLICIES}.get(action, 0) for action, *_, failure in calls if not failure)
    audited = sum(1 for _ in client.audit(prefix="policy/"))
    until(lambda: ask("changes", "") >= audited)
    fed, times = ask("changes", ""), sorted(took for _, _, took, _ in calls)
    print(f"{len(calls)} calls {dict(Counter(action for action, *_ in calls))}, {failures.total()} failed {failures.most_common(3)}\n"
          f"p99 {times[len(times) * 99 // 100]:.2f} s, slowest {times[-1]:.2f} s; HAProxy saw {pathlib.Path('log').read_text().count(' is DOWN')} stops\n"
          f"the books {'add up' if books else 'DO NOT ADD UP'}; {saves} saves, {audited} in history, {fed} in the feed")
    return not failures and books and saves == audited == fed


if __name__ == "__main__":
    binary = os.path.abspath(sys.argv[1])
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder), contextlib.ExitStack() as stack:
        sys.exit(not main(binary, signal.Signals["SIG" + (sys.argv[2:] or ["TERM"])[0]], stack))
