{{- define "circlestore.labels" -}}
{ app.kubernetes.io/name: circlestore, app.kubernetes.io/instance: {{ .Release.Name | quote }} }
{{- end }}
