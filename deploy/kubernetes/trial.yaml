# An API server can have every policy, and yet go by an old copy of the ConfigMap wattlease/gate.
# So the adapter labels that ConfigMap in a dry run, and this answers with the version that it sees.
apiVersion: admissionregistration.k8s.io/v1beta1
kind: MutatingAdmissionPolicy
metadata: {name: wattlease-trial}
spec:
  failurePolicy: Ignore
  reinvocationPolicy: Never
  paramKind: {apiVersion: v1, kind: ConfigMap}
  matchConstraints:
    objectSelector:
      matchExpressions: [{key: wattlease/trial, operator: Exists}]
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [configmaps], resourceNames: [gate], operations: [UPDATE]}
  mutations:
    - patchType: JSONPatch
      jsonPatch:
        expression: >-
          [JSONPatch{op: 'add', path: '/metadata/labels/wattlease~1trial', value: dyn(params).metadata.resourceVersion}]
---
apiVersion: admissionregistration.k8s.io/v1beta1
kind: MutatingAdmissionPolicyBinding
metadata: {name: wattlease-trial}
spec:
  policyName: wattlease-trial
  paramRef: {name: gate, namespace: wattlease, parameterNotFoundAction: Allow}
