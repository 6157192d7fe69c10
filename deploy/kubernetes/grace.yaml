# A pod stays throttled while it starts and is deleted, so both take longer. This lengthens
# each new pod's grace period to match, the probes that time its containers' starts, and its probes'
# timeouts. The times that the pod asked for are kept in the annotations wattlease/grace-s,
# wattlease/start-s and wattlease/probe-s.
apiVersion: admissionregistration.k8s.io/v1beta1
kind: MutatingAdmissionPolicy
metadata: {name: wattlease-grace}
spec:
  failurePolicy: Ignore  # A pod that it misses is only capped.
  reinvocationPolicy: Never
  paramKind: {apiVersion: v1, kind: ConfigMap}
  matchConstraints:
    namespaceSelector:
      matchExpressions:
        - {key: kubernetes.io/metadata.name, operator: NotIn, values: [kube-system, wattlease]}
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [CREATE]}
  matchConditions:
    - name: its-namespace-is-sliced
      expression: "('least-run.' + request.namespace) in params.?data.orValue({})"
    - name: may-be-sliced
      expression: >-
        object.metadata.?annotations[?'wattlease/pause'].orValue('slice') in ['slice', 'freeze']
        && !object.spec.?priorityClassName.orValue('').startsWith('system-')
        && !object.metadata.?ownerReferences.orValue([]).exists(owner, owner.kind in ['DaemonSet', 'Node'])
  variables:
    - name: asked
      expression: object.spec.?terminationGracePeriodSeconds.orValue(30)
    - name: wish
      expression: object.metadata.?annotations[?'wattlease/least-run'].orValue('')
    - name: leastRun  # The pod's own if that is a share from 0.01 up, and else its namespace's.
      expression: >-
        double(variables.wish.matches('^0?[.]0?[1-9][0-9]*$')
        ? variables.wish : params.data['least-run.' + request.namespace])
    - name: timedByKind  # For each container, the probe that times its start.
      expression: >-
        ['containers', 'initContainers'].map(kind, dyn(object).spec[?kind].orValue([]).transformList(
          index, it, has(it.startupProbe) || has(it.livenessProbe), {
            'path': dyn('/spec/' + kind + '/' + string(index) + (has(it.startupProbe) ? '/startupProbe/' : '/livenessProbe/')),
            'isStartup': dyn(has(it.startupProbe)),
            'probe': has(it.startupProbe) ? it.startupProbe : it.livenessProbe
          }))
    - name: timed
      expression: variables.timedByKind[0] + variables.timedByKind[1]
    - name: toStart
      expression: >-
        variables.timed.map(it, int(it.probe.?initialDelaySeconds.orValue(0)
        + it.probe.periodSeconds * it.probe.failureThreshold)).max()
    - name: toStartInSlices
      expression: int(double(variables.toStart) / variables.leastRun) + 4
    - name: probesByKind  # A TCP probe is answered by the kernel, which is never stopped.
      expression: >-
        ['containers', 'initContainers'].map(kind, ['livenessProbe', 'readinessProbe', 'startupProbe'].map(
          role, dyn(object).spec[?kind].orValue([]).transformList(
            index, it, it[?role].hasValue() && !has(it[role].tcpSocket), {
              'path': dyn('/spec/' + kind + '/' + string(index) + '/' + role + '/timeoutSeconds'),
              'asked': dyn(it[role].timeoutSeconds),
              'isHasty': dyn(role != 'startupProbe' && it[role].timeoutSeconds < (has(it[role].exec) ? 6 : 3))
            })))
    - name: probes
      expression: >-
        variables.probesByKind[0][0] + variables.probesByKind[0][1] + variables.probesByKind[0][2]
        + variables.probesByKind[1][0] + variables.probesByKind[1][1] + variables.probesByKind[1][2]
    - name: toAnswer
      expression: variables.probes.map(it, int(it.asked)).max()
  # Each 4 s are for rounding, and for a clock that starts just as a stall begins.
  mutations:
    - patchType: JSONPatch
      jsonPatch:
        expression: >-
          variables.asked <= 1 || object.metadata.?annotations[?'wattlease/grace-s'].hasValue() ? [] :
          (has(object.metadata.annotations) ? [] : [JSONPatch{op: 'add', path: '/metadata/annotations', value: {}}]) + [
            JSONPatch{op: 'add', path: '/metadata/annotations/wattlease~1grace-s', value: string(variables.asked)},
            JSONPatch{op: 'add', path: '/spec/terminationGracePeriodSeconds',
              value: int(double(variables.asked) / variables.leastRun) + 4}]
    # A startup probe gets more tries, so a container that starts quickly is ready as soon as ever.
    - patchType: JSONPatch
      jsonPatch:
        expression: >-
          size(variables.timed) == 0 || object.metadata.?annotations[?'wattlease/start-s'].hasValue() ? [] :
          (has(object.metadata.annotations) ? [] : [JSONPatch{op: 'add', path: '/metadata/annotations', value: {}}])
          + [JSONPatch{op: 'add', path: '/metadata/annotations/wattlease~1start-s', value: string(variables.toStart)}]
          + variables.timed.map(it, it.isStartup
            ? JSONPatch{op: 'add', path: it.path + 'failureThreshold',
                value: [variables.toStartInSlices / int(it.probe.periodSeconds) + 2, 2147483647].min()}
            : JSONPatch{op: 'add', path: it.path + 'initialDelaySeconds', value: [variables.toStartInSlices, 2147483647].min()})
    # A pod that wants its answers within a stall or so is left as it is, and is only capped.
    - patchType: JSONPatch
      jsonPatch:
        expression: >-
          size(variables.probes) == 0 || variables.probes.exists(it, it.isHasty)
          || object.metadata.?annotations[?'wattlease/probe-s'].hasValue() ? [] :
          (has(object.metadata.annotations) ? [] : [JSONPatch{op: 'add', path: '/metadata/annotations', value: {}}])
          + [JSONPatch{op: 'add', path: '/metadata/annotations/wattlease~1probe-s', value: string(variables.toAnswer)}]
          + variables.probes.map(it, JSONPatch{op: 'add', path: it.path,
              value: int(double(variables.toAnswer) / variables.leastRun) + 4})
---
apiVersion: admissionregistration.k8s.io/v1beta1
kind: MutatingAdmissionPolicyBinding
metadata: {name: wattlease-grace}
spec:
  policyName: wattlease-grace
  paramRef: {name: gate, namespace: wattlease, parameterNotFoundAction: Allow}
---
# Nobody can raise a pod's own deadline later. Such a pod is never throttled, but its node may be
# capped, whether or not its namespace has opted in. So this gives it four times as long, and keeps
# what it asked for in wattlease/deadline-s.
apiVersion: admissionregistration.k8s.io/v1beta1
kind: MutatingAdmissionPolicy
metadata: {name: wattlease-deadline}
spec:
  failurePolicy: Ignore  # A pod that it misses runs at full speed.
  reinvocationPolicy: Never
  matchConstraints:
    namespaceSelector:
      matchExpressions:
        - {key: kubernetes.io/metadata.name, operator: NotIn, values: [kube-system, wattlease]}
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [CREATE]}
  matchConditions:
    - name: has-a-bare-deadline
      expression: >-
        has(object.spec.activeDeadlineSeconds) && !object.metadata.?annotations[?'wattlease/deadline-s'].hasValue()
  mutations:
    - patchType: JSONPatch
      jsonPatch:
        expression: >-
          (has(object.metadata.annotations) ? [] : [JSONPatch{op: 'add', path: '/metadata/annotations', value: {}}]) + [
            JSONPatch{op: 'add', path: '/metadata/annotations/wattlease~1deadline-s', value: string(object.spec.activeDeadlineSeconds)},
            JSONPatch{op: 'add', path: '/spec/activeDeadlineSeconds',
              value: [4 * int(object.spec.activeDeadlineSeconds), 2147483647].min()}]
---
apiVersion: admissionregistration.k8s.io/v1beta1
kind: MutatingAdmissionPolicyBinding
metadata: {name: wattlease-deadline}
spec:
  policyName: wattlease-deadline
---
# To apply the pod's unchanged manifest again would take that time back, for good.
apiVersion: admissionregistration.k8s.io/v1beta1
kind: MutatingAdmissionPolicy
metadata: {name: wattlease-deadline-stays}
spec:
  failurePolicy: Ignore  # No fault of this policy's may keep a pod from being changed.
  reinvocationPolicy: Never
  matchConstraints:
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [UPDATE]}
  matchConditions:
    - name: goes-back-to-what-it-asked-for
      expression: >-
        has(object.spec.activeDeadlineSeconds) && has(oldObject.spec.activeDeadlineSeconds)
        && string(object.spec.activeDeadlineSeconds) == oldObject.metadata.?annotations[?'wattlease/deadline-s'].orValue('')
  mutations:
    - patchType: JSONPatch
      jsonPatch:
        expression: "[JSONPatch{op: 'add', path: '/spec/activeDeadlineSeconds', value: oldObject.spec.activeDeadlineSeconds}]"
---
apiVersion: admissionregistration.k8s.io/v1beta1
kind: MutatingAdmissionPolicyBinding
metadata: {name: wattlease-deadline-stays}
spec:
  policyName: wattlease-deadline-stays
---
# A deletion that names a shorter period would thaw the pod, so none may while the gate is closed.
# One of 0 or 1 s asks for no save, and is let through.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: wattlease-grace}
spec:
  failurePolicy: Ignore  # No fault of this policy's may keep a pod from being deleted.
  paramKind: {apiVersion: v1, kind: ConfigMap}
  matchConstraints:
    namespaceSelector:
      matchExpressions:
        - {key: kubernetes.io/metadata.name, operator: NotIn, values: [kube-system, wattlease]}
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [DELETE]}
      - {apiGroups: [""], apiVersions: [v1], resources: [pods/eviction], operations: [CREATE]}
  matchConditions:
    - name: gate-is-closed
      expression: request.namespace in params.?data.?namespaces.orValue('').split(' ')
  variables:
    - name: named
      expression: >-
        request.operation == 'DELETE'
        ? request.options.?gracePeriodSeconds.orValue(0) : object.?deleteOptions.?gracePeriodSeconds.orValue(0)
  validations:
    - messageExpression: >-
        'a promise to the grid counts on slicing this pod, so give it its own grace period of '
        + string(oldObject.spec.terminationGracePeriodSeconds) + ' s, or delete it with --now'
      expression: >-
        request.operation != 'DELETE' || variables.named <= 1
        || variables.named >= oldObject.spec.terminationGracePeriodSeconds
        || !oldObject.metadata.?annotations[?'wattlease/grace-s'].hasValue()
    - message: a promise to the grid may count on slicing this pod, so evict it with its own grace period
      expression: request.operation == 'DELETE' || variables.named <= 1  # An eviction does not show the pod.
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: wattlease-grace}
spec:
  policyName: wattlease-grace
  validationActions: [Deny]
  paramRef: {name: gate, namespace: wattlease, parameterNotFoundAction: Allow}
