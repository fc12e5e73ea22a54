"""Runs each line of its input as a command, and prints one line for each.

It uses the library in its argument, with the settings of docs/guide/redis.md.
Commands that `;` separates run concurrently.
"""

import os
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import glide_sync
import redis
from redis.backoff import NoBackoff
from redis.retry import Retry


def connect_client(library: str, port: int) -> Callable[[list[str]], object]:
    if library == "valkey-glide":
        address = glide_sync.NodeAddress("127.0.0.1", port)
        configuration = glide_sync.GlideClientConfiguration([address], request_timeout=3000)
        glide = glide_sync.GlideClient.create(configuration)
        return lambda words: glide.custom_command(list(words))
    client = redis.Redis("127.0.0.1", port, retry=Retry(NoBackoff(), 0))
    return lambda words: client.execute_command(*words)


if __name__ == "__main__":
    glide_sync.Logger.set_logger_config(glide_sync.LogLevel.OFF)
    send_command = connect_client(sys.argv[1], int(os.environ["FARLEAF_PORT"]))
    for line in sys.stdin:
        commands = [command.split() for command in line.split(";")]
        try:
            with ThreadPoolExecutor(len(commands)) as executor:
                *_, reply = executor.map(send_command, commands)
        except (redis.RedisError, glide_sync.GlideError):
            reply = "error"
        print(reply.decode() if isinstance(reply, bytes) else reply, flush=True)
