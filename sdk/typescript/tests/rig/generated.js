/** Schemas, migrations and writes that lean on whatever builds of SQLite are known to differ in. */

import { spawnSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";

import { BINARY, scratch } from "../../../conformance/relay.mjs";

const list = (text) => text.split(";").map((item) => item.trim());

/** Functions that a compile option or an extension adds. `$` stands for an argument. */
const OPTIONAL_CALLS =
  list(`floor($); ceil($); trunc($); ln($); log(2, $); pow($, 2); mod($, 2); sqrt($); sin($); pi();
  soundex($); median($); percentile($, 50); sqlite_offset($); sqlite_source_id(); sqlite_compileoption_get(0);
  sqlite_log(1, $); unknown($); load_extension($); fts3_tokenizer($); matchinfo($); offsets($); optimize($);
  snippet($); bm25($); fts5($); fts5_source_id(); rtreedepth($); rtreenode(2, $); rtreecheck($); geopoly_area($);
  sqlcipher_export($); sqlite3mc_version(); sqlite3mc_config($); regexp($, $); $ REGEXP 'a'; $ MATCH 'a'; uuid();
  $ COLLATE unicode; $ COLLATE uint; $ COLLATE decimal`);

const VIRTUAL_TABLES =
  list(`json_each; json_tree; jsonb_each; bytecode; tables_used; sqlite_stmt; sqlite_dbpage; dbstat;
  fts3tokenize; fts4aux; fts5vocab; rtree; carray; generate_series; pragma_table_list; pragma_count_changes`);

/** Functions that a rule may call, and the operators. */
const RULES =
  list(`round($, 3); round($); abs($); sign($); $ + $; $ * $; $ / 7; $ % 7; $ << 40; -$; $ || $; $ < $;
  CAST($ AS TEXT); CAST($ AS INTEGER); CAST($ AS REAL); CAST($ AS NUMERIC); quote($); hex($); unhex($); typeof($);
  printf('%.20g %d %s', $, $, $); format('%,d %!.3e', $, $); upper($); lower($); length($); octet_length($); unicode($);
  char($); substr($, 2); substr('abcdef', $, $); instr($, 'e'); trim($, '1'); replace($, '.', ','); concat_ws('-', $, $);
  $ LIKE '%É%'; $ LIKE $; $ GLOB '*[0-9]'; max($, $); nullif($, $); iif($, $, $); $ = $ COLLATE NOCASE; json($);
  json_valid($); json_valid($, 6); json_error_position($); json_quote($); json_array($, $); $ ->> '$.a';
  json_set('{}', '$.a', $); json_patch($, '{"a":null,"b":0.1}'); json_patch('{"a":[1]}', $); json_type($); date($); time($); datetime($); datetime($, '+1 month');
  date($, '+1 month', 'floor'); date($, 'start of month'); date($, 'weekday 1'); datetime($, 'unixepoch');
  datetime($, 'auto', 'subsec'); julianday($); unixepoch($); strftime('%j %W %V %f %s', $); timediff($, $)`);

const VALUES =
  list(`NULL; 0; 3; -7; 0.1 + 0.2; 2.0005; -1e308; 5e-324; 9e999; 2461406.75; 4294967298; 1798761600;
  -9223372036854775807 - 1; 9223372036854775807; 9007199254740993.0; ''; '1e400'; '0.1e1x'; ' 12 '; 'École'; 'éCOLE';
  '%e_'; '{"a":9007199254740993.5}'; '{a:0x10,}'; '[1,'; x'410042'; x'ff'; '2040-01-31T23:59:59.9995+05:30';
  '2027-01-31 24:00'; '2027-02-28 24:00:00'; '2027-02-31'; '2028-12-31 24:30'; '24:00'; '-0001-01-01'; '9999-12-31 23:59:59'`);

const repeated = (count, item, separator) =>
  Array.from({ length: count }, (_, at) => item(at)).join(separator);

/** Syntax that a compile option adds or removes, and both sides of each limit. */
const QUERIES = [
  ...list(`SELECT "no column"; SELECT rowid FROM (SELECT 1); SELECT 1_000; SELECT count(*) OVER () FROM base;
    SELECT max(1) WITHIN GROUP (ORDER BY 1); SELECT * FROM base RIGHT JOIN base AS b USING (id); SELECT abs(1, 2);
    SELECT group_concat(x ORDER BY id) FROM base; SELECT coalesce(1); SELECT 1 AS within; SELECT * FROM sqlite_stat4`),
  ...[199, 200, 201].map((count) => `SELECT ${repeated(count, () => "x", " + ")} FROM base`),
  ...[100, 101].map((count) => `SELECT char(${repeated(count, () => "1", ", ")})`),
  ...[500, 501].map((count) => `SELECT ${repeated(count, (at) => at, ", ")}`),
  ...[500, 501].map((count) => repeated(count, (at) => `SELECT ${at}`, " UNION ALL ")),
  ...[64, 65].map((count) => `SELECT 1 FROM ${repeated(count, (at) => `base AS b${at}`, ", ")}`),
];

export const BASE = "CREATE TABLE base (id TEXT PRIMARY KEY, x); CREATE TABLE spare (id TEXT PRIMARY KEY);";

/** Each place in a migration where SQLite looks a name up. `n` makes the names that it defines unique. */
function placesForQuery(query, n) {
  return [
    `CREATE VIEW v${n} AS ${query}`,
    `CREATE TABLE t${n} (id TEXT PRIMARY KEY); CREATE TRIGGER r${n} AFTER INSERT ON t${n} BEGIN ${query}; END`,
    // Only the rename looks into this view, and nothing of it is left.
    `CREATE VIEW w${n} AS ${query}; ALTER TABLE spare RENAME TO s; ALTER TABLE s RENAME TO spare; DROP VIEW w${n}`,
  ];
}

export function* migrations() {
  let n = 0;
  for (const call of OPTIONAL_CALLS) {
    const of = (argument) => call.replaceAll("$", argument);
    yield* placesForQuery(`SELECT ${of("x")} FROM base ORDER BY 1`, ++n);
    yield `CREATE TABLE d${n} (id TEXT PRIMARY KEY, x DEFAULT (${of("1")}))`;
    yield `CREATE TABLE c${n} (id TEXT PRIMARY KEY, x CHECK (${of("x")}))`;
    yield `CREATE INDEX i${n} ON base ((${of("x")}))`;
  }
  for (const table of VIRTUAL_TABLES) {
    yield* placesForQuery(`SELECT 1 FROM ${table}`, ++n);
    yield* placesForQuery(`SELECT 1 FROM ${table}('1')`, ++n);
    yield `DROP TABLE IF EXISTS ${table}; CREATE VIEW e${n} AS SELECT 1`;
  }
  for (const query of QUERIES) yield* placesForQuery(query, ++n);
  yield "CREATE TRIGGER limited AFTER INSERT ON spare BEGIN DELETE FROM base ORDER BY id LIMIT 1; END";
}

/** A migration that compiles to more opcodes the larger `size` is, and that is refused in any case. */
export const refusedMigrationOfSize = (size) => `
  CREATE TABLE wide (id TEXT PRIMARY KEY, x, g AS (${repeated(95, () => "x", " + ")}));
  CREATE VIEW large AS SELECT 1 FROM wide WHERE x IN (${repeated(size, () => "g", ", ")});
  CREATE VIEW broken AS SELECT * FROM nowhere`;

const folder = scratch();

/** Whether the command line refuses a schema because its rules could be too much work. */
function isTooCostly(schema) {
  const file = join(folder, "schema.sql");
  writeFileSync(file, schema);
  const { stdout, stderr } = spawnSync(BINARY, ["schema", "check", file], { encoding: "utf8" });
  return (stdout + stderr).includes("TooCostly");
}

/** Draws schemas and writes. The same seed gives the same ones. */
export class Generator {
  #state;
  /** The tables that were drawn, and were too costly to use. */
  tooCostly = [];

  constructor(seed) {
    this.#state = seed;
  }

  #pick(items) {
    this.#state = (Math.imul(this.#state, 1664525) + 1013904223) >>> 0;
    return items[Math.floor((this.#state / 2 ** 32) * items.length)];
  }

  #expression(depth, rule = this.#pick(RULES)) {
    const operand = () =>
      depth > 0 && this.#pick([true, false]) ? this.#expression(depth - 1) : this.#pick("xy");
    return `(${rule.replace(/\$(?!\.)/g, operand)})`;
  }

  /** Each round fills `supply` and changes all of it. The fold holds 3,276 of its rows in memory, and no more. */
  bulkWrites() {
    const changes = [
      "UPDATE supply SET id = -id",
      "DELETE FROM supply WHERE id > 0",
      "UPDATE supply SET id = -id; UPDATE supply SET id = 1 - id WHERE id < 0",
    ];
    const counts = [3276, 3277, 4000, this.#pick([10, 3000]), this.#pick([3500, 4500, 6000])];
    return counts.flatMap((count, at) => [
      `WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < ${count})
       INSERT INTO supply (id, c0) SELECT i, ${this.#pick([0, 1])} FROM n;
       INSERT INTO lamp VALUES (1, 0), (2, ${this.#pick([0, 1, 7])})`,
      `UPDATE lamp SET supply = NULL WHERE id = 1; ${at < 3 ? changes[0] : this.#pick(changes.slice(1))}`,
      "DELETE FROM lamp; DELETE FROM supply",
    ]);
  }

  /** A table for each rule that is `part` modulo `parts`. Its CHECK, column and index all depend on the result. */
  tables(part, parts) {
    return RULES.filter((_, at) => at % parts === part).map((rule, at) => {
      for (let draws = 0; draws < 20; draws++) {
        const sql = this.#table(`rule${at}`, rule);
        if (!isTooCostly(sql)) return { name: `rule${at}`, sql };
        this.tooCostly.push(sql);
      }
      throw new Error(`no table may use ${rule}`);
    });
  }

  #table(name, rule) {
    const result = this.#expression(0, rule);
    return `CREATE TABLE ${name} (
          id TEXT PRIMARY KEY,
          x ${this.#pick(["", "", "TEXT", "NUMERIC"])},
          y ${this.#pick(["", "REAL", "INTEGER", "TEXT COLLATE NOCASE"])},
          result AS (hex(quote(${result}))) ${this.#pick(["STORED", "VIRTUAL"])},
          CHECK (unicode(substr(hex(quote(${this.#expression(2)})), -3)) % 5 <> 0));
        CREATE ${this.#pick(["UNIQUE", ""])} INDEX ${name}_index ON ${name} (${this.#expression(1, rule)});`;
  }

  /** Writes that give each value to the table, and then change some. `?` stands for the writer's name. */
  writes(table) {
    const inserts = VALUES.map(
      (value, at) =>
        `INSERT INTO ${table} (id, x, y) VALUES (? || ${at}, ${value}, ${this.#pick([value, this.#pick(VALUES)])})`,
    );
    const update = () =>
      `UPDATE ${table} SET ${this.#pick("xy")} = ${this.#pick(VALUES)} WHERE id = ? || ${this.#pick([...VALUES.keys()])}`;
    return [...inserts, ...Array.from({ length: 5 }, update)];
  }
}
