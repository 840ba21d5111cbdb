# Scrapes the three brokers of ../docker/compose.yaml. For another cluster, name its HTTP addresses.
# For one with TLS and access tokens, add to the job:
#   scheme: https
#   tls_config: {ca_file: ca.pem}
#   authorization: {credentials_file: prometheus.token}
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: keel
    static_configs:
      - targets: [keel-a:7401, keel-b:7401, keel-c:7401]
