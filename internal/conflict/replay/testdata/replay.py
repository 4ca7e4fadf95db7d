"""BenchmarkReplay's Python side: replay.py URL ROLLBACK DRY CONFLICTS."""
import os
import sys
from decimal import Decimal

import recant


def charge(tx: recant.Transaction, args: dict) -> None:
    premium, account = tx.read(["premium/" + args["Who"], "account/" + args["Who"]])
    amount, balance = (Decimal(str(record.value)).quantize(Decimal("0.01")) for record in (premium, account))
    tx.put(account.key, balance - amount)
    tx.put(f"ledger/{args['Who']}/{args['Line']}", amount)


url, rollback, dry, conflicts = sys.argv[1:]
report = recant.Client([url], os.environ["RECANT_TOKEN"]).replay(rollback, {"charge": charge}, dry_run=dry == "true")
if report.settled != int(conflicts) or report.left_open:
    sys.exit(f"it settled {report.settled}, and left {report.left_open[:3]}")
