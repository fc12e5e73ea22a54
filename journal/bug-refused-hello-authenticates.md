# A refused `HELLO` authenticated its connection

**Found by** a model's reading of the RESP server.

**Symptom.** `HELLO 2 AUTH default PASSWORD OTHER` returned a syntax error, and later commands ran. The password had to be right.

**Cause.** `AUTH` took effect while the options were parsed.

**Fix.** All options, the client name included, are checked before any takes effect. It costs nothing.

**Test.** `a_password_guards_every_command`.
