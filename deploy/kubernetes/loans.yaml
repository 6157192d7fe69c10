# `kubectl apply` puts a Job's deadline back to its manifest's, and Kubernetes may then kill the Job
# at once. This adds the time that the Job has been lent to any deadline that the adapter has not set.
apiVersion: admissionregistration.k8s.io/v1beta1
kind: MutatingAdmissionPolicy
metadata: {name: wattlease-loans}
spec:
  failurePolicy: Ignore  # The adapter lends the time again at its next pass.
  reinvocationPolicy: Never
  matchConstraints:
    resourceRules:
      - {apiGroups: [batch], apiVersions: [v1], resources: [jobs], operations: [UPDATE]}
  matchConditions:
    - name: has-a-loan
      expression: oldObject.metadata.?annotations[?'wattlease/lent-s'].orValue('').matches('^[0-9]{1,11}$')
    - name: gets-another-deadline
      expression: >-
        has(object.spec.activeDeadlineSeconds)
        && object.spec.activeDeadlineSeconds != oldObject.spec.?activeDeadlineSeconds.orValue(0)
    - name: not-from-the-adapter
      expression: request.userInfo.username != 'system:serviceaccount:wattlease:adapter'
    - name: lacks-the-loan
      expression: >-
        object.metadata.?annotations[?'wattlease/raised-to-s'].orValue('')
        != string(object.spec.?activeDeadlineSeconds.orValue(0))
  variables:
    - name: lent
      expression: oldObject.metadata.annotations['wattlease/lent-s']
    - name: raised
      expression: object.spec.activeDeadlineSeconds + int(variables.lent)
  mutations:
    - patchType: JSONPatch
      jsonPatch:
        expression: >-
          (has(object.metadata.annotations) ? [] : [JSONPatch{op: 'add', path: '/metadata/annotations', value: {}}]) + [
            JSONPatch{op: 'add', path: '/metadata/annotations/wattlease~1lent-s', value: variables.lent},
            JSONPatch{op: 'add', path: '/metadata/annotations/wattlease~1raised-to-s', value: string(variables.raised)},
            JSONPatch{op: 'add', path: '/spec/activeDeadlineSeconds', value: variables.raised}]
---
apiVersion: admissionregistration.k8s.io/v1beta1
kind: MutatingAdmissionPolicyBinding
metadata: {name: wattlease-loans}
spec:
  policyName: wattlease-loans
---
# A cap slows every pod on its node, so Jobs of any namespace may have to be lent time.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: wattlease-lend}
rules:
  - {apiGroups: [batch], resources: [jobs], verbs: [patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: wattlease-lend}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: wattlease-lend}
subjects: [{kind: ServiceAccount, name: adapter, namespace: wattlease}]
---
# That right is for deadlines alone.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: wattlease-lend}
spec:
  matchConstraints:
    resourceRules:
      - {apiGroups: [batch], apiVersions: [v1], resources: [jobs], operations: [UPDATE]}
  matchConditions:
    - name: from-the-adapter
      expression: request.userInfo.username == 'system:serviceaccount:wattlease:adapter'
  validations:
    - message: the adapter may change nothing in a Job's spec but its deadline
      expression: >-
        dyn(object).spec.transformMap(key, it, key != 'activeDeadlineSeconds', it)
        == dyn(oldObject).spec.transformMap(key, it, key != 'activeDeadlineSeconds', it)
    - message: the adapter may change nothing in a Job's metadata but its own annotations
      expression: >-
        object.metadata.?labels.orValue({}) == oldObject.metadata.?labels.orValue({})
        && object.metadata.?finalizers.orValue([]) == oldObject.metadata.?finalizers.orValue([])
        && object.metadata.?ownerReferences.orValue([]) == oldObject.metadata.?ownerReferences.orValue([])
        && object.metadata.?annotations.orValue({}).transformMap(key, it, !key.startsWith('wattlease/'), it)
        == oldObject.metadata.?annotations.orValue({}).transformMap(key, it, !key.startsWith('wattlease/'), it)
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: wattlease-lend}
spec:
  policyName: wattlease-lend
  validationActions: [Deny]
