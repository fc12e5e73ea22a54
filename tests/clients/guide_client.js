// Runs each line of its input as a command, with the library in its argument and the settings of
// docs/guide/redis.md, and prints one line for each. Commands that `;` separates run concurrently.

import { once } from "node:events";
import { argv, env, exit, stdin, stdout } from "node:process";
import { createInterface } from "node:readline";

import Redis from "ioredis";
import { createClient } from "redis";

const port = Number(env.FARLEAF_PORT);

async function connectIoredis(options) {
  const client = new Redis(port, "127.0.0.1", {
    autoResendUnfulfilledCommands: false,
    enableOfflineQueue: false,
    commandTimeout: 3000,
    ...options,
  }).on("error", () => {});
  await once(client, "ready");
  return (words) => client.call(...words);
}

const connectors = {
  async "node-redis"() {
    const client = createClient({ url: `redis://127.0.0.1:${port}` }).on("error", () => {});
    await client.connect();
    return (words) => client.sendCommand(words);
  },
  ioredis: () => connectIoredis({ socketTimeout: 3000 }),
  // This client keeps its connection after a timeout, so only the server can stop a late write.
  "ioredis-without-socket-timeout": () => connectIoredis({}),
};

const sendCommand = await connectors[argv[2]]();
for await (const line of createInterface({ input: stdin })) {
  const replies = line.split(";").map((command) => sendCommand(command.split(" ")));
  stdout.write(`${await Promise.all(replies).catch(() => "error")}\n`);
}
exit(0);
