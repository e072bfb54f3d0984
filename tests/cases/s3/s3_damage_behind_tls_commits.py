"""A proxy ends TLS in front of the server, and changes one bit of one range of a large object, once. In the
control, it changes nothing."""

import ssl

from s3_fixture import Proxy, node_environment

from cases.rig.basics import AT_END, ROOT, shell
from cases.rig.inputs import sorted_text, url_text
from cases.rig.local import LocalCluster
from cases.rig.s3 import start_s3


def show(control):
    minio, _ = start_s3()
    minio.put("in/keys", text := url_text("a", 200_000))
    names = "-subj /CN=proxy -addext subjectAltName=IP:127.0.0.1"
    shell(f"openssl req -x509 -newkey rsa:2048 -nodes -keyout proxy.key -out proxy.crt {names}")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain("proxy.crt", "proxy.key")
    proxy = Proxy(minio)
    proxy.socket = tls.wrap_socket(proxy.socket, server_side=True, do_handshake_on_connect=False)
    left = [] if control else [1]

    def meddle(request):
        status, fields, data = request.forward()
        if status == 206 and 500_000 < len(data) < len(text) and left and left.pop():
            at = data.index(b"example", len(data) // 2)
            data = data[:at] + b"d" + data[at + 1 :]
        return status, fields, data

    proxy.meddle = meddle
    AT_END.enter_context(proxy)
    env = node_environment(f"https://127.0.0.1:{proxy.server_port}", AWS_CA_BUNDLE=ROOT + "/proxy.crt")
    c = LocalCluster(4, memory="256M", inputs=["s3://crawl/in"], env=env)
    status, _, said = c.attempt("submit", "t", "--shared", "s3://crawl/in/*")
    assert not left, f"the proxy found nothing to damage: {said[-200:]}"
    if status != 0:
        assert not control, said[-200:]
        return False, f"refused: {said[-200:]}"
    got = c.must("cat", "t")
    invented = set(got.split()) - set(text.split())
    return got != sorted_text(text), f"exit 0, with these keys that are not in the input: {invented}"
