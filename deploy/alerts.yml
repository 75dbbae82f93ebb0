# Prometheus's alerting rules for Accrete. Name this file under `rule_files`; see docs/operations/monitoring.md.
# Every node reports the whole cluster, so most rules take the maximum over a job's nodes.
groups:
  - name: accrete
    rules:
      - alert: AccreteNoLeader
        expr: accrete_cluster_answers == 0
        for: 30s
        annotations:
          summary: "{{ $labels.instance }} reaches no leader"
      - alert: AccreteNoNodeAnswers
        expr: max by (job) (up{job=~".*accrete.*"}) == 0
        for: 30s
        annotations:
          summary: "No node gives its metrics: all are down, or have restarted without a quorum"
      - alert: AccreteNodeMissing
        expr: max by (job, node) (accrete_node_missing) > 0
        for: 1m
        annotations:
          summary: "Node {{ $labels.node }} is down or cut off"
      - alert: AccreteNodeSick
        expr: max by (job, node, host, resource) (accrete_node_sick) > 0
        for: 1m
        annotations:
          summary: "Node {{ $labels.node }} on {{ $labels.host }} has a slow or hung {{ $labels.resource }}"
      - alert: AccreteDataLost
        expr: max by (job, dataset, relation) (accrete_relation_lost) > 0
        for: 30s
        annotations:
          summary: "Part of {{ $labels.relation }} in {{ $labels.dataset }} is on no node that is up"
      - alert: AccreteDegraded
        expr: max by (job) (accrete_degraded) > 0
        for: 15m
        annotations:
          summary: "The cluster stays degraded; see `accrete cluster status`"
      - alert: AccreteCopiesMissing
        expr: max by (job) (accrete_partitions_under_replicated) > 0
        for: 15m
        annotations:
          summary: "{{ $value }} partitions lack a copy"
      - alert: AccreteThreadStuck
        expr: accrete_node_longest_step_seconds > 10
        annotations:
          summary: "A thread of {{ $labels.instance }} is stuck, or waits for a slow disk"
