apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "circlestore.labels" . }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{ include "circlestore.labels" . }}
  ports:
    - { name: devices, port: {{ .Values.service.port }}, targetPort: devices }
---
# Gives each relay the name by which the others dial it.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
  labels: {{ include "circlestore.labels" . }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ include "circlestore.labels" . }}
