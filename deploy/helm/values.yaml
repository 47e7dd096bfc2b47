# The image that you built from the Containerfile, with its tag. Required.
image: ""
# The hosts that devices dial, such as [relay.example]. Required.
names: []
# A Secret with `tls.crt` and `tls.key` for those hosts. Required, unless a proxy ends TLS in front of the relays.
tlsSecret: ""
behindTlsProxy: false
# A Secret whose `token` lets a device create a store. Without one, nobody can.
createTokenSecret: ""

# The volume of a single relay. A cluster needs none.
volume:
  size: 20Gi
  storageClass: ""

# With `etcd` set, the relays form a cluster. You run etcd and PostgreSQL yourself.
cluster:
  replicas: 3
  # The members' https:// URLs.
  etcd: []
  # A Secret whose `url` is PostgreSQL's.
  postgresSecret: ""
  # A Secret whose `ca.crt` is PostgreSQL's authority, if that is not the cluster's.
  postgresCaSecret: ""
  # A Secret with `ca.crt`, `tls.crt` and `tls.key`, for etcd and between the relays. The certificate must be good
  # for clients and for servers, and name *.RELEASE-peers.NAMESPACE.svc.
  tlsSecret: ""

mirror:
  # s3://BUCKET/PREFIX
  place: ""
  # A single relay needs a place, and so does a cluster with no synchronous standby, unless this accepts that a lost volume loses saved writes.
  none: false
  # A Secret of AWS_ variables.
  secret: ""

service:
  type: ClusterIP
  port: 443
  annotations: {}

# More flags for `circlestore relay`.
extraArgs: []
serviceAccountName: ""
resources:
  requests: { cpu: "1", memory: 1Gi }
