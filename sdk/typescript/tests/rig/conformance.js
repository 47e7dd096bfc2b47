/** Answers one line of the conformance scenario. It runs in Node or in a page, and so imports nothing. */
export async function answer(context, line) {
  const { sdk, devices } = context;
  const [device] = devices;
  const name = context.at("device");

  const fromJson = (value) => {
    if (value === null || typeof value === "string") return value;
    if ("blob" in value) return Uint8Array.from(atob(value.blob), (byte) => byte.charCodeAt(0));
    return "integer" in value ? BigInt(value.integer) : value.real;
  };
  const toJson = (value) => {
    if (value === null || typeof value === "string") return value;
    if (value instanceof Uint8Array)
      return { blob: btoa(Array.from(value, (byte) => String.fromCharCode(byte)).join("")) };
    return typeof value === "bigint" || Number.isSafeInteger(value)
      ? { integer: String(value) }
      : { real: value };
  };
  const table = ({ rows }) => rows.map((row) => row.map(toJson));
  const keep = async (opening) => void devices.push(await opening);

  const calls = {
    create: ({ relays, schema, user, token, encrypted }) =>
      keep(sdk.create(name, { relays, schema, user, token }, encrypted && { key: new Uint8Array(32) })),
    join: ({ code }) => keep(sdk.join(name, code)),
    async beginSignIn() {
      context.attempt = await sdk.beginSignIn();
      return [context.attempt.nonce, context.attempt.approvalCode];
    },
    signIn: ({ service, token }) => keep(sdk.signIn(name, { service, attempt: context.attempt, token })),
    approveSignIn: ({ service, code }) => device.approveSignIn(service, code),
    open: () => keep(sdk.open(name, { online: false })),
    setOnline: ({ online }) => device.setOnline(online),
    setOnScreen: ({ onScreen }) => device.setOnScreen(onScreen),
    sync: () => device.sync(),
    query: async ({ sql, parameters }) => table(await device.queryArrays(sql, parameters.map(fromJson))),
    execute: async ({ sql, parameters }) => (await device.execute(sql, parameters.map(fromJson))).write,
    async transaction({ statements }) {
      const { write } = await device.transaction(async (transaction) => {
        for (const { sql, parameters } of statements)
          await transaction.execute(sql, parameters.map(fromJson));
      });
      return write;
    },
    watch({ sql }) {
      const start = (queue) => void device.watchArrays(sql, [], (rows) => queue.enqueue(table(rows)));
      context.live = new ReadableStream({ start }).getReader();
    },
    nextRows: async () => (await context.live.read()).value,
    verdict: ({ id }) => device.verdict(id).then(({ state, error }) => ({ state, error })),
    async invite({ name }) {
      const { code, id } = await device.invite(name);
      await device.saved(id);
      return code;
    },
    createCircle: ({ name }) => device.createCircle(name),
    addMembers: ({ circle, users }) => device.addMembers(circle, users),
    removeMembers: ({ circle, users }) => device.removeMembers(circle, users),
    migrate: ({ ddl }) => device.migrate(ddl),
    async log({ audience, table, key }) {
      const { entries } = await device.log({ audience, table, key: key?.map(fromJson), roster: !table });
      return entries.map(({ name, error, changes }) => [name, error, ...changes.map(({ change }) => change)]);
    },
    async feed({ name }) {
      const named = (row) =>
        row && Object.fromEntries(Object.entries(row).map(([column, it]) => [column, toJson(it)]));
      const told = ({ table, before, after }) => [table, named(before), named(after)];
      const { batches } = await device.feed(name);
      return batches.map(({ cursor, kind, changes }) => [cursor, kind, ...changes.map(told)]);
    },
    putFile: ({ content }) => device.putFile(fromJson({ blob: content })),
    readFile: async ({ file, offset }) => toJson(await device.readFile(file, { offset })).blob,
    files: async () => (await device.files()).map((it) => [it.file, it.state, `${it.localBytes}`]),
    pinFile: ({ file }) => device.pinFile(file),
    evictFile: async ({ file }) => `${await device.evictFile(file)}`,
    ackFeed: ({ name, cursor }) => device.ackFeed(name, cursor),
    export: async ({ file }) =>
      globalThis.document ? toJson(await device.exportBytes()) : void (await device.export(file)),
    ready() {},
    async timeCommits({ sql, count }) {
      await device.setOnline(false);
      const times = [];
      for (let number = 0; number < count; number++) {
        const began = performance.now();
        await device.execute(sql, [String(number)]);
        times.push(performance.now() - began);
      }
      return times;
    },
    async timeQueries({ sql, rows, below, count }) {
      const keys = Array.from({ length: count }, () => Math.floor(Math.random() ** 3 * below));
      const began = performance.now();
      for (const key of keys) {
        const found = await device.query(sql, [key]);
        if (found.length !== rows || found[0].id !== key) throw new Error(`wrong rows for ${key}`);
      }
      return (performance.now() - began) / count;
    },
    async digests() {
      const { audiences } = await device.status();
      return Object.fromEntries(Object.entries(audiences).map(([id, { digest }]) => [id, digest]));
    },
  };

  const request = JSON.parse(line);
  try {
    return JSON.stringify({ value: (await calls[request.call](request)) ?? null });
  } catch (error) {
    return JSON.stringify({ error: error.name, message: error.message });
  }
}
