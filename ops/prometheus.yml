# The alerts and the dashboard expect the job `kestrel`, and the labels `cluster` and `kind`.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: kestrel
    static_configs:
      - targets: ["127.0.0.1:7400", "127.0.0.1:7420", "127.0.0.1:7440"] # those of `kestrel dev`
        labels: {cluster: dev, kind: node}
      # - targets: ["127.0.0.1:7600"]
      #   labels: {cluster: dev, kind: relay}
