# Merge this into your Prometheus's configuration. The alerts expect the job to be named saltpan.
rule_files:
  - alerts.yml

scrape_configs:
  - job_name: saltpan
    scrape_interval: 15s
    static_configs:
      - targets: [node0.cluster:9461, node1.cluster:9461, node2.cluster:9461]
