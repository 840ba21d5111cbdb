# Build from the top of an unpacked release: docker build -f deploy/docker/Dockerfile -t keel .
# A broker starts only with TLS and access tokens (docs/security.md), or else with KEEL_INSECURE=true.
# A container's own /dev/shm is emptied at each restart. Run it with -v /dev/shm:/dev/shm, to keep the continuity proof.
FROM eclipse-temurin:25-jre

RUN useradd --system --uid 7400 keel && install -d -o keel /var/lib/keel
COPY bin /opt/keel/bin
COPY lib /opt/keel/lib

ENV PATH=/opt/keel/bin:$PATH \
    KEEL_DATA=/var/lib/keel \
    KEEL_LISTEN=0.0.0.0:7400 \
    KEEL_GRPC_LISTEN=0.0.0.0:7500 \
    KEEL_SERVER=127.0.0.1:7400
USER 7400
VOLUME /var/lib/keel
EXPOSE 7400 7401 7500

ENTRYPOINT ["keel"]
CMD ["broker"]
