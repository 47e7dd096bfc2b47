{{- $cluster := .Values.cluster }}
{{- if not (or .Values.tlsSecret .Values.behindTlsProxy) }}
{{- fail "set tlsSecret, or behindTlsProxy if a proxy ends TLS" }}
{{- end }}
{{- $scheme := ternary "HTTP" "HTTPS" (empty .Values.tlsSecret) }}
{{- /* Each is mounted under /secrets, by its key. */}}
{{- $secrets := dict "tls" .Values.tlsSecret "create" .Values.createTokenSecret }}
{{- if $cluster.etcd }}
{{- $_ := set $secrets "cluster" (required "set cluster.tlsSecret" $cluster.tlsSecret) }}
{{- $_ := set $secrets "postgres" $cluster.postgresCaSecret }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "circlestore.labels" . }}
spec:
  replicas: {{ ternary 1 $cluster.replicas (empty $cluster.etcd) }}
  serviceName: {{ .Release.Name }}-peers
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ include "circlestore.labels" . }}
  template:
    metadata:
      labels: {{ include "circlestore.labels" . }}
    spec:
      {{- with .Values.serviceAccountName }}
      serviceAccountName: {{ . }}
      {{- end }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7420
        fsGroup: 7420
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ include "circlestore.labels" . }}
      containers:
        - name: relay
          image: {{ required "set image" .Values.image | quote }}
          args:
            - relay
            - --data=/data/relay
            - --listen=0.0.0.0:7420
            - --name={{ required "set names" (join "," .Values.names) }}
            {{- if .Values.tlsSecret }}
            - --tls-cert=/secrets/tls/tls.crt
            - --tls-key=/secrets/tls/tls.key
            {{- end }}
            {{- if .Values.createTokenSecret }}
            - --create-token-file=/secrets/create/token
            {{- end }}
            {{- if .Values.mirror.none }}
            - --no-mirror
            {{- end }}
            {{- with .Values.mirror.place }}
            - --mirror={{ . }}
            {{- end }}
            {{- if $cluster.etcd }}
            - --etcd={{ join "," $cluster.etcd }}
            - --peer-listen=0.0.0.0:7401
            - --peer-advertise=$(POD).{{ .Release.Name }}-peers.{{ .Release.Namespace }}.svc:7401
            - --cluster-ca=/secrets/cluster/ca.crt
            - --cluster-cert=/secrets/cluster/tls.crt
            - --cluster-key=/secrets/cluster/tls.key
            {{- if $cluster.postgresCaSecret }}
            - --postgres-ca=/secrets/postgres/ca.crt
            {{- end }}
            {{- end }}
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          {{- if $cluster.etcd }}
          env:
            - name: POD
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            - name: CIRCLESTORE_POSTGRES
              valueFrom:
                secretKeyRef: { name: {{ required "set cluster.postgresSecret" $cluster.postgresSecret | quote }}, key: url }
          {{- end }}
          {{- with .Values.mirror.secret }}
          envFrom:
            - secretRef: { name: {{ quote . }} }
          {{- end }}
          ports:
            - { name: devices, containerPort: 7420 }
          # A relay that heals from its mirror opens its port only afterwards, so it is given an hour.
          startupProbe:
            httpGet: { path: /healthz, port: devices, scheme: {{ $scheme }} }
            periodSeconds: 2
            failureThreshold: 1800
          livenessProbe:
            httpGet: { path: /healthz, port: devices, scheme: {{ $scheme }} }
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: devices, scheme: {{ $scheme }} }
            periodSeconds: 3
            timeoutSeconds: 3
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /data }
            {{- range $name, $secret := $secrets }}
            {{- if $secret }}
            - { name: {{ $name }}, mountPath: /secrets/{{ $name }}, readOnly: true }
            {{- end }}
            {{- end }}
      volumes:
        {{- if $cluster.etcd }}
        - { name: data, emptyDir: {} }
        {{- end }}
        {{- range $name, $secret := $secrets }}
        {{- if $secret }}
        - name: {{ $name }}
          secret: { secretName: {{ quote $secret }} }
        {{- end }}
        {{- end }}
  {{- if not $cluster.etcd }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.volume.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: { storage: {{ .Values.volume.size | quote }} }
  {{- end }}
