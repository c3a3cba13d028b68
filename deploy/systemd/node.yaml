# The settings that all nodes share. Relative paths start at this file's directory.
seeds: [kinetra.internal.example:7400]
key_file: cluster.key
app: /opt/game/game.jar
zone: eu-1
config:
  # Open two UDP ports for each core, from the first port on.
  node.cores: auto
  node.drain_timeout: 30s
