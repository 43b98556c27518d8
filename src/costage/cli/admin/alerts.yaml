# Prometheus alert rules for costage. Every agent reports the whole cluster, so each rule removes `instance`.
groups:
  - name: costage
    rules:
      - alert: CostageDown
        expr: absent(costage_broker_up)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: No agent serves metrics, or the token of Prometheus has expired.
      # With `min`, an agent that is cut off from a working cluster raises only the warning below.
      - alert: CostageCriticalProblem
        expr: min without (instance) (costage_critical_problems) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The cluster accepts no changes, or outputs are unreadable. Run `costage admin status`.
      - alert: CostageProblem
        expr: max without (instance) (costage_problem{severity="warning"} and on (instance) costage_broker_up == 1)
        for: 10m
        annotations:
          summary: "Problem of the kind {{ $labels.kind }} at {{ $labels.subject }}. Run `costage admin status`."
      - alert: CostageWorkersWait
        expr: >-
          max without (instance)
          (rate(costage_worker_wait_seconds_total[10m]) / rate(costage_worker_run_seconds_total[10m])) > 0.2
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Workers at {{ $labels.site }} wait for data {{ $value | humanizePercentage }} of their time."
      - alert: CostageJobsRevoked
        expr: max without (instance) (increase(costage_ended_jobs_total{state="revoked"}[1h])) > 3
        labels: { severity: warning }
        annotations:
          summary: More than three jobs were revoked within an hour.
      - alert: CostageBrokerFailovers
        expr: max without (instance) (changes(costage_broker_epoch[30m])) > 3
        labels: { severity: warning }
        annotations:
          summary: The active broker has changed more than three times in 30 minutes.
      - alert: CostageQueueStalled
        expr: max without (instance) (costage_longest_queue_time_seconds) > 86400
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A job has been queued for more than a day. Run `costage why JOB`.
