# The build context holds the unpacked distribution in kinetra/ and the application in game.jar.
FROM eclipse-temurin:25-jre
COPY kinetra /opt/kinetra
COPY game.jar /opt/game/game.jar
USER 10001
# The launcher must be the first process, so that the exit witness can finish: do not add --init.
ENTRYPOINT ["/opt/kinetra/kinetra"]
CMD ["node"]
