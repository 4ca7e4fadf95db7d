#!/usr/bin/env bash
# Gives PostgreSQL the work of `recant-bench lookups`, with pgbench. The usual PG variables name the server. It checks no answer.
#
#   scripts/time_postgres_lookups.sh queries|writes [SECONDS]
set -euo pipefail
seconds=${2:-5}
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"

# measure NAME CALLERS ITEMS runs the script on standard input three times. Each call handles so many items.
measure() {
	cat >call.sql
	for _ in 1 2 3; do
		rm -f pgbench_log.*
		pgbench -n -M prepared -f call.sql -c "$2" -j "$2" -T "$seconds" -l >/dev/null
		cut -d' ' -f3 pgbench_log.* | sort -n | awk -v name="$1" -v each="$3" -v seconds="$seconds" \
			'{ us[NR] = $1 } END { printf "%s: %.0f/s, p50 %.2f ms, p99 %.2f ms\n", name, NR * each / seconds, us[int(NR / 2)] / 1e3, us[int(NR * 0.99)] / 1e3 }'
	done
}

if [ "$1" = queries ]; then
	psql -q <<-'SQL'
		create table claims as select 'claim/' || lpad(n::text, 9, '0') as key,
			jsonb_build_object('cents', (random() * 500000)::int, 'reference', left(md5(n::text), 16), 'holder', n % 1000000) as doc from generate_series(0, 9999999) n;
		create index on claims ((doc -> 'holder'));
		vacuum analyze claims;
	SQL
	for callers in 1 8; do
		measure "$callers callers" "$callers" 1 <<-'SQL'
			\set holder random(0, 999999)
			select key, doc from claims where doc -> 'holder' = to_jsonb(:holder::int) order by key;
		SQL
	done
	exit
fi

for table in plain indexed; do
	psql -q <<-SQL
		create table $table (n int primary key, doc jsonb) with (fillfactor = 45);
		insert into $table select n, jsonb_build_object('remarks', repeat(md5(n::text), 14), 'price_cents', (random() * 500000)::int, 'rating', 0) from generate_series(0, 499999) n;
		create table ${table}_history (n int, at timestamptz, patch jsonb, primary key (n, at));
	SQL
done
psql -q -c "create index on indexed ((doc -> 'price_cents'))" -c 'vacuum analyze plain, indexed'
for field in rating price_cents; do
	for table in plain indexed; do
		measure "$table, $field" 32 500 <<-SQL
			\\set first :client_id * 15625 + random(0, 15125)
			select doc from $table where n between :first and :first + 499;
			with saved as (update $table set doc = jsonb_set(doc, '{$field}', to_jsonb((random() * 500000)::int)) where n between :first and :first + 499 returning n, doc)
			insert into ${table}_history select n, clock_timestamp(), doc -> '$field' from saved;
		SQL
	done
done
