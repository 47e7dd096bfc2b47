{{- if .Values.cluster.etcd }}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "circlestore.labels" . }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ include "circlestore.labels" . }}
{{- end }}
