# Users, roles and the slow log of the RESP server

This entry was written later, from commit `221877aa` and the comments of its code. They name no rejected design and no measurement.

## Problem

A server had one password, so any client could delete every key with one `DELRANGE` and leave no trace. An operator also could not see what was slow: a memory server with 8 ms of delay looked healthy in `status`.

## Decisions

| Decision | Reason |
| --- | --- |
| Three roles, each of which includes the previous one. Only `admin` has range deletes and the commands that show other clients. Range deletes and failed logins are logged. | An application can write without being able to empty the index, and a range delete leaves a trace. |
| The password of the server is that of the admin `default`. | `AUTH password` and existing deployments work as before. |
| A login compares SHA-256 digests in constant time, also for an unknown name. | Its duration reveals neither the password nor whether the user exists. |
| A failed login is logged with its name only if that user exists. An error in the users file has only a line number. | An unknown name may be a password in the wrong argument, and the messages of the TOML parser quote their input. |
| An entry of `SLOWLOG` has the kind of the operation, its round trips and its result, where Valkey has the command. | The server does not keep a command while it runs. |
| A thread adds at most one entry per turn. | In an overload every operation is slow, and all threads share the lock of the log. |
