# Prometheus alert rules; see docs/operating/metrics.md. They expect the scrape job `secagg`, with the
# nodes of one cluster.
groups:
  - name: secagg
    rules:
      - alert: SecaggStalled
        # One isolated node reports no_leader too, so every node must agree on that code.
        expr: max by (code) (secagg_problem{code!="no_leader"}) == 2 or min by (code) (secagg_problem{code="no_leader"}) == 2
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "Training is stalled: {{ $labels.code }}"
          description: "`secagg status` names the sites or nodes, and the remedy."
      - alert: SecaggJobStalled
        expr: max by (job_name) (secagg_job_verdict{job_name!="default"}) == 2
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "The job {{ $labels.job_name }} is stalled"
          description: "`secagg status --job {{ $labels.job_name }}` names the sites, and the remedy."
      - alert: SecaggWarning
        expr: max by (code) (secagg_problem{code!="paused"}) == 1
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "The cluster needs attention: {{ $labels.code }}"
          description: "`secagg status` names the sites or nodes, and the remedy."
      - alert: SecaggPaused
        expr: max(secagg_problem{code="paused"}) > 0
        for: 1d
        labels:
          severity: warning
        annotations:
          summary: Training has been paused for a day
          description: "Run `secagg resume`."
      - alert: SecaggNoVerdict
        expr: absent(secagg_verdict)
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: No node reports a verdict
          description: Start the replicas, or check that Prometheus reaches their monitoring ports.
      - alert: SecaggNodeNotReady
        expr: up{job="secagg"} == 0 or secagg_ready == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} accepts no sites"
          description: "Its `/readyz` and its log give the cause."
