apiVersion: v2
name: circlestore
description: Circlestore's relays. One keeps its stores on a volume, and several share an etcd and a PostgreSQL.
version: 0.1.0
