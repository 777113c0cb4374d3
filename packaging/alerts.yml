# Example Prometheus alert rules for a scrape job named `cistern`. The windows suit an epoch of about 11 minutes.
groups:
  - name: cistern
    rules:
      - alert: CisternDown
        expr: up{job="cistern"} == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The API of {{ $labels.instance }} does not respond.

      # A first rebuild takes hours or days, so a node whose backlog shrinks is exempt.
      - alert: CisternNotReady
        expr: cistern_ready == 0 unless cistern_remaining_bytes < cistern_remaining_bytes offset 15m
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not ready and is not catching up. `cistern status` gives the reason."

      - alert: CisternHistoryUnavailable
        expr: cistern_unavailable_height
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: The peers of {{ $labels.instance }} cannot supply the block at height {{ printf "%.0f" $value }}.

      # The newest sealed epoch is unsaved for a short time on every node.
      - alert: CisternUnsavedTailGrowing
        expr: cistern_unsaved_epochs > 3 and cistern_unsaved_epochs > cistern_unsaved_epochs offset 1h
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: >-
            {{ $labels.instance }} keeps {{ $value }} epochs raw, because it finds too few holders of distinct
            slices. Its disk use grows at the full rate of the chain.

      - alert: CisternCoverageLow
        expr: cistern_coverage_alarm == 1
        labels: { severity: warning }
        annotations:
          summary: >-
            The latest audit of {{ $labels.instance }} found few distinct slices. If other nodes agree, the
            network needs more storing nodes. See `cistern coverage`.

      - alert: CisternCoverageBelowGuarantee
        expr: cistern_coverage_margin_slices < 0
        for: 12h
        labels: { severity: critical }
        annotations:
          summary: >-
            {{ $labels.instance }} verifies fewer distinct slices than the 60% guarantee needs. Add nodes, or
            write an archive with `cistern rebuild --output`.

      - alert: CisternNotDialable
        expr: cistern_dialable == 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: >-
            Peers cannot dial {{ $labels.instance }}, so its slice does not count as saved. Forward the port,
            or set --advertise.

      - alert: CisternUploadPaused
        expr: cistern_upload_paused == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is at its monthly upload limit, so its slice does not count as saved."

      - alert: CisternNoPeers
        expr: cistern_connected_peers == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has no connected peer."

      - alert: CisternLocalError
        expr: cistern_local_error == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has a local fault, such as a full disk. `cistern status` names it."

      - alert: CisternManifestKeyDisabled
        expr: cistern_manifest_key_alarm == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has found a false manifest. `cistern status` names the keys to replace."
