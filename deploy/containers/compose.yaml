# One relay, a keeper, and with `--profile monitoring` their dashboard. docs/operating/containers.md has the steps.

x-circlestore: &circlestore
  build:
    context: ../..
    dockerfile: Containerfile
  image: circlestore
  restart: unless-stopped

services:
  relay:
    <<: *circlestore
    command:
      - relay
      - --data=/data
      - --mirror=s3://${MIRROR_BUCKET}/relay
      - --listen=0.0.0.0:7420
      - --tls-cert=/run/secrets/certificate
      - --tls-key=/run/secrets/certificate-key
      - --create-token-file=/run/secrets/create-token
    environment: [AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION]
    secrets: [certificate, certificate-key, create-token]
    ports: ["7420:7420"]
    volumes: ["relay:/data"]
    networks:
      default:
        # The keeper then reaches it directly, under the name that is in its certificate.
        aliases: ["${RELAY_HOST:?name the host that devices dial}"]
    ulimits:
      nofile: 200000
    healthcheck:
      test: [CMD, curl, --fail, --silent, --insecure, "https://localhost:7420/readyz"]
      interval: 10s

  keeper:
    <<: *circlestore
    command: [keeper]
    environment:
      CIRCLESTORE_KEY_FILE: /run/secrets/keeper-key
    secrets: [keeper-key]
    volumes: ["keeper:/data"]
    depends_on: [relay]

  prometheus:
    image: prom/prometheus:v3.5.0
    profiles: [monitoring]
    restart: unless-stopped
    volumes:
      - ./prometheus.yaml:/etc/prometheus/prometheus.yml:ro
      - ../monitoring/alerts.yaml:/etc/prometheus/alerts.yaml:ro
      - prometheus:/prometheus

  grafana:
    image: grafana/grafana:12.1.0
    profiles: [monitoring]
    restart: unless-stopped
    ports: ["127.0.0.1:3000:3000"]
    volumes:
      - ./grafana-source.yaml:/etc/grafana/provisioning/datasources/source.yaml:ro
      - ./grafana-dashboards.yaml:/etc/grafana/provisioning/dashboards/dashboards.yaml:ro
      - ../monitoring/dashboard.json:/etc/grafana/dashboards/circlestore.json:ro

secrets:
  certificate: { file: secrets/chain.pem }
  certificate-key: { file: secrets/key.pem }
  create-token: { file: secrets/create-token }
  keeper-key: { file: secrets/keeper-key }

volumes:
  relay:
  keeper:
  prometheus:
