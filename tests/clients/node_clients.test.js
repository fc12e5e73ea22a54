// Runs the same checks on node-redis and ioredis. test_programs.py starts the cluster.

import assert from "node:assert/strict";
import { Buffer } from "node:buffer";
import { env } from "node:process";
import { test } from "node:test";

import Redis from "ioredis";
import { createClient } from "redis";

const port = Number(env.FARLEAF_PORT);
const password = env.FARLEAF_PASSWORD || undefined;

const connectors = {
  async "node-redis"(context) {
    const client = await createClient({ url: `redis://127.0.0.1:${port}`, password }).connect();
    context.after(() => client.close());
    return { client, sendCommand: (...words) => client.sendCommand(words) };
  },
  async ioredis(context) {
    const client = new Redis({ host: "127.0.0.1", port, password });
    context.after(() => client.quit());
    return { client, sendCommand: (...words) => client.call(...words) };
  },
};

for (const [name, connect] of Object.entries(connectors)) {
  test(`${name} sets, gets and deletes`, async (context) => {
    const { client, sendCommand } = await connect(context);
    assert.equal(await client.set(name, "first"), "OK");
    assert.equal(await sendCommand("SET", name, "second", "NX"), null);
    assert.equal(await client.get(name), "first");
    assert.equal(await client.del(name), 1);
    assert.equal(await client.get(name), null);
  });

  test(`${name} pipelines writes and pages a range`, async (context) => {
    const { client, sendCommand } = await connect(context);
    const keys = Array.from({ length: 2500 }, (_, index) => `${name}:${10000 + index}`);
    await Promise.all(keys.map((key) => client.set(key, "value")));
    const fields = [];
    for (let cursor = `[${name}:`; cursor !== null; ) {
      const [nextCursor, page] = await sendCommand("RANGE", cursor, `(${name};`);
      fields.push(...page);
      cursor = nextCursor;
    }
    assert.deepEqual(fields, keys.flatMap((key) => [key, "value"]));
  });

  test(`${name} pages binary keys while it decodes replies as UTF-8`, async (context) => {
    const { sendCommand } = await connect(context);
    const values = Array.from({ length: 2500 }, (_, index) => String(index));
    const createKey = (index) => Buffer.from([0xf0, 0x80 + (index >> 8), index & 0xff]);
    await Promise.all(values.map((value, index) => sendCommand("SET", createKey(index), value)));
    for (const options of [[], ["REV"]]) {
      const bounds = [Buffer.from("[\xf0", "latin1"), "+"];
      const scannedValues = [];
      while (!bounds.includes(null) && scannedValues.length <= values.length) {
        const [cursor, page] = await sendCommand("RANGE", ...bounds, ...options);
        scannedValues.push(...page.filter((_, index) => index % 2 === 1));
        bounds[options.length] = cursor;
      }
      assert.deepEqual(scannedValues, options.length > 0 ? values.toReversed() : values);
    }
  });

  test(`${name} runs a transaction`, async (context) => {
    const { client } = await connect(context);
    await client.multi().set(`${name}:event`, "arrived").incr(`${name}:count`).exec();
    assert.equal(await client.get(`${name}:event`), "arrived");
    assert.equal(await client.get(`${name}:count`), "1");
  });

  test(`${name} reports refusals and applies nothing`, async (context) => {
    const { client } = await connect(context);
    await assert.rejects(client.set("k".repeat(257), "value"), /the limit is 256/);
    await assert.rejects(client.multi().set("refused", "value").get("k".repeat(257)).exec());
    assert.equal(await client.get("refused"), null);
  });
}
