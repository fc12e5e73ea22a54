# Alerts that could not fire

An independent, model-run check of what the deployment files assume found both causes.

- **Three rules took a rate over one minute.** Prometheus scrapes once a minute by default, and a rate needs two samples. Those rules now fall back on the last two samples. A window of five minutes would have turned one failover into an alert, since it outlasts the two minutes for which the rule must hold.
- **`absent(farleaf_workers)` has no result while any pool has a compute server.** The rule now also fires for each job that had one in the last day and has none now.

`tests/deploy/alerts.test.yml` shows all four alerts, of which none fired before.

The same check found four faults by reading, and none of their fixes has been run, as the manual says. `systemd-analyze verify` of systemd 252 accepts both units. The units used `%d`, which needs systemd 251, and now use its variable. A disk must be mounted below `/var/lib/private`, which the manual now says. The pods of `serve` now keep listening for 5 s after their deletion. The delay of their restarts after a long outage remains, and the manual has the command that ends it.
