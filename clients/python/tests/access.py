"""Run by TokenClientsIT, which revokes the token of KEEL_TOKEN_FILE once this has committed."""

import keel

TOPIC = "python"


def refusal(action):
    try:
        action()
    except keel.KeelError as error:
        return error


try:
    keel.Client(token="hidden\nsecret")
except ValueError as error:
    print("malformed token:", "shown" if "hidden" in str(error) else "not shown")
error = refusal(keel.Client(timeout=600, token="keel_0_" + "A" * 43).topics)
print("wrong token:", error.code, error.outcome)

client = keel.Client(timeout=600)
error = client.producer("other").send("k", "v").exception()
print("other topic:", error.code, error.outcome)
producer = client.producer(TOPIC)
producer.send("k", "docked").result()
reader = client.read(TOPIC)
print("read", next(batch for batch in reader if batch)[0].value.decode())
consumer = client.consumer(TOPIC, [TOPIC])
batch = next(iter(consumer))
consumer.commit()
print("committed", batch[0].value.decode(), flush=True)

print("consumer:", refusal(lambda: list(consumer)).code)
print("reader:", refusal(lambda: list(reader)).code)
print("producer:", producer.send("k", "v").exception().code)
