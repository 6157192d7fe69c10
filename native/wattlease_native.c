/* Seals, sends, receives and opens wattlease's datagrams in batches.
 *
 * It does what src/wattlease/transport/sealing_in_python.py does, which describes each function.
 * It knows where a datagram's header ends, and nothing of the message inside.
 */
#define _GNU_SOURCE 1
#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <arpa/inet.h>
#include <errno.h>
#include <gcrypt.h>
#include <stdbool.h>
#include <stdint.h>
#include <sys/random.h>
#include <sys/socket.h>

enum {
    INTERFACE = 1, /* wattlease ignores a module that has another number than it expects. */
    KEY_BYTES = 32,
    NONCE_BYTES = 12,
    TAG_BYTES = 16,
    NAME_AT = 4, /* After the format, the key's generation and the name's length. */
    MAX_DATAGRAM_BYTES = 65507,
    BATCH = 32, /* Datagrams to a system call. */
};

typedef union {
    struct sockaddr any;
    struct sockaddr_in v4;
    struct sockaddr_in6 v6;
} Address;

/* The arguments of one sendmmsg or recvmmsg. Only the pages that are used take up memory. */
typedef struct {
    struct mmsghdr messages[BATCH];
    struct iovec parts[BATCH];
    Address addresses[BATCH];
    uint8_t datagrams[BATCH][MAX_DATAGRAM_BYTES];
} Batch;

/* The GIL guards both. Setting the key anew is cheaper than fetching a peer's own cipher from
 * memory. No Python code runs while the cipher is in use, but some may while a batch is: any
 * allocation can start the collector. So a call takes the batch away for as long as it needs it. */
static gcry_cipher_hd_t cipher;
static Batch *spare_batch;

static Batch *take_batch(void) {
    Batch *batch = spare_batch ? spare_batch : malloc(sizeof *batch);
    spare_batch = NULL;
    if (!batch) PyErr_NoMemory();
    return batch;
}

static void give_back(Batch *batch) {
    free(spare_batch);
    spare_batch = batch;
}

static void describe_slot(Batch *batch, int slot, size_t size, socklen_t address_size) {
    batch->parts[slot] = (struct iovec){batch->datagrams[slot], size};
    batch->messages[slot].msg_hdr = (struct msghdr){
        .msg_name = &batch->addresses[slot],
        .msg_namelen = address_size,
        .msg_iov = &batch->parts[slot],
        .msg_iovlen = 1,
    };
}

/* ---- The cipher ---- */

typedef struct {
    const char *key, *header, *body;
    Py_ssize_t key_size, header_size, body_size;
} Plain;

static size_t sealed_size(const Plain *plain) {
    return plain->header_size + NONCE_BYTES + plain->body_size + TAG_BYTES;
}

static bool succeeded(gcry_error_t error) {
    if (error) PyErr_SetString(PyExc_RuntimeError, gcry_strerror(error));
    return !error;
}

/* Ready the cipher for a datagram that begins with its header and its nonce. */
static bool begin(const char *key, Py_ssize_t key_size, const uint8_t *datagram, size_t nonce_at) {
    if (key_size != KEY_BYTES) {
        PyErr_SetString(PyExc_ValueError, "a key has 32 bytes");
        return false;
    }
    return succeeded(gcry_cipher_reset(cipher)) &&
           succeeded(gcry_cipher_setkey(cipher, key, KEY_BYTES)) &&
           succeeded(gcry_cipher_setiv(cipher, datagram + nonce_at, NONCE_BYTES)) &&
           succeeded(gcry_cipher_authenticate(cipher, datagram, nonce_at)) &&
           succeeded(gcry_cipher_final(cipher));
}

/* Nonces are drawn in the call that uses them, so a fork can never share one. */
static bool draw_nonces(uint8_t *nonces, size_t count) {
    for (size_t have = 0; have < count * NONCE_BYTES;) {
        ssize_t drawn = getrandom(nonces + have, count * NONCE_BYTES - have, 0);
        if (drawn < 0 && errno != EINTR) {
            PyErr_SetFromErrno(PyExc_OSError);
            return false;
        }
        if (drawn > 0) have += drawn;
    }
    return true;
}

/* `datagram` has room for sealed_size(plain). */
static bool seal_into(uint8_t *datagram, const Plain *plain, const uint8_t *nonce) {
    uint8_t *sealed = datagram + plain->header_size + NONCE_BYTES;
    size_t size = plain->body_size;
    memcpy(datagram, plain->header, plain->header_size);
    memcpy(datagram + plain->header_size, nonce, NONCE_BYTES);
    return begin(plain->key, plain->key_size, datagram, plain->header_size) &&
           succeeded(gcry_cipher_encrypt(cipher, sealed, size, plain->body, size)) &&
           succeeded(gcry_cipher_gettag(cipher, sealed + size, TAG_BYTES));
}

/* Whose datagrams may be opened, and in which formats. */
typedef struct {
    PyObject *senders;
    const char *formats;
    Py_ssize_t format_count;
} Expected;

/* `known` is a sender's (peer, key). The datagram is longer than its header, nonce and tag. */
static PyObject *decrypt(
    const uint8_t *datagram, size_t size, size_t nonce_at, PyObject *known, PyObject *source
) {
    PyObject *peer;
    const char *key;
    Py_ssize_t key_size;
    if (!PyArg_ParseTuple(known, "Oy#", &peer, &key, &key_size)) return NULL;
    const uint8_t *sealed = datagram + nonce_at + NONCE_BYTES;
    size_t body_size = size - nonce_at - NONCE_BYTES - TAG_BYTES;
    PyObject *body = PyBytes_FromStringAndSize(NULL, body_size), *opened = NULL;
    if (!body) return NULL;
    if (begin(key, key_size, datagram, nonce_at) &&
        succeeded(gcry_cipher_set_decryption_tag(cipher, sealed + body_size, TAG_BYTES))) {
        if (gcry_cipher_decrypt(cipher, PyBytes_AsString(body), body_size, sealed, body_size))
            opened = PyUnicode_FromString("bad_mac");
        else
            opened = Py_BuildValue("OiOO", peer, datagram[0], body, source);
    }
    Py_DECREF(body);
    return opened;
}

/* These bytes come from the network, so every length is checked before it is used. */
static PyObject *open_datagram(
    const uint8_t *datagram, size_t size, const Expected *expected, PyObject *source
) {
    if (size < NAME_AT) return PyUnicode_FromString("garbled");
    size_t nonce_at = NAME_AT + datagram[NAME_AT - 1];
    if (size < nonce_at) return PyUnicode_FromString("garbled");
    PyObject *sender = PyBytes_FromStringAndSize((const char *)datagram + 1, nonce_at - 1);
    if (!sender) return NULL;
    PyObject *known = Py_XNewRef(PyDict_GetItemWithError(expected->senders, sender)), *opened;
    Py_DECREF(sender);
    if (!known && PyErr_Occurred())
        opened = NULL;
    else if (!memchr(expected->formats, datagram[0], expected->format_count))
        opened = PyUnicode_FromString(known ? "other_version" : "garbled");
    else if (size <= nonce_at + NONCE_BYTES + TAG_BYTES)
        opened = PyUnicode_FromString("garbled");
    else if (!known)
        opened = PyUnicode_FromString("unknown_sender");
    else
        opened = decrypt(datagram, size, nonce_at, known, source);
    Py_XDECREF(known);
    return opened;
}

/* ---- Addresses, as Python's sockets write them ---- */

static PyObject *address_to_tuple(const Address *address) {
    if (address->any.sa_family == AF_INET) {
        /* inet_ntop goes through sprintf, which would take as long as the cipher does. */
        char host[INET_ADDRSTRLEN], *end = host;
        const uint8_t *octets = (const uint8_t *)&address->v4.sin_addr;
        for (int at = 0; at < 4; at++) {
            if (octets[at] >= 100) *end++ = '0' + octets[at] / 100;
            if (octets[at] >= 10) *end++ = '0' + octets[at] / 10 % 10;
            *end++ = '0' + octets[at] % 10;
            *end++ = at < 3 ? '.' : '\0';
        }
        return Py_BuildValue("si", host, ntohs(address->v4.sin_port));
    }
    char host[INET6_ADDRSTRLEN];
    const struct sockaddr_in6 *v6 = &address->v6;
    inet_ntop(AF_INET6, &v6->sin6_addr, host, sizeof host);
    return Py_BuildValue(
        "siII", host, ntohs(v6->sin6_port), ntohl(v6->sin6_flowinfo), v6->sin6_scope_id
    );
}

/* Gives its size, or 0 with an exception set. The host must be in numbers. */
static socklen_t address_from_tuple(PyObject *tuple, Address *address) {
    const char *host;
    unsigned short port;
    unsigned int flow = 0, scope = 0;
    if (!PyArg_ParseTuple(tuple, "sH|II", &host, &port, &flow, &scope)) return 0;
    address->v4 = (struct sockaddr_in){.sin_family = AF_INET, .sin_port = htons(port)};
    if (inet_pton(AF_INET, host, &address->v4.sin_addr) == 1) return sizeof address->v4;
    address->v6 = (struct sockaddr_in6){
        .sin6_family = AF_INET6,
        .sin6_port = htons(port),
        .sin6_flowinfo = htonl(flow),
        .sin6_scope_id = scope,
    };
    if (inet_pton(AF_INET6, host, &address->v6.sin6_addr) == 1) return sizeof address->v6;
    PyErr_Format(PyExc_OSError, "%s is no IP address", host);
    return 0;
}

/* ---- Batches ---- */

/* Gives how many the kernel refused. One that it refuses does not hold up those behind it. */
static int send_batch(int socket_fd, Batch *batch, int count) {
    int unsent = 0;
    for (int at = 0; at < count;) {
        int sent = sendmmsg(socket_fd, batch->messages + at, count - at, MSG_DONTWAIT);
        if (sent > 0) {
            at += sent;
        } else if (errno != EINTR) {
            at++;
            unsent++;
        }
    }
    return unsent;
}

typedef struct {
    int socket_fd; /* Negative if it cannot be sent. */
    Address address;
    socklen_t address_size;
    Plain plain;
} Outgoing;

/* A closed socket, a bad host or a body too long for UDP loses one datagram, and is no error. */
static bool read_outgoing(PyObject *item, Outgoing *out) {
    PyObject *socket_object, *address;
    Plain *plain = &out->plain;
    if (!PyArg_ParseTuple(
            item, "OOy#y#y#", &socket_object, &address, &plain->key, &plain->key_size,
            &plain->header, &plain->header_size, &plain->body, &plain->body_size
        ))
        return false;
    out->address_size = address_from_tuple(address, &out->address);
    out->socket_fd = out->address_size ? PyObject_AsFileDescriptor(socket_object) : -1;
    if (out->socket_fd < 0) {
        if (!PyErr_ExceptionMatches(out->address_size ? PyExc_ValueError : PyExc_OSError))
            return false;
        PyErr_Clear();
    }
    if (sealed_size(plain) > MAX_DATAGRAM_BYTES) out->socket_fd = -1;
    return true;
}

/* Neighbours that have the same socket share a system call. Gives how many were lost, or -1. */
static Py_ssize_t send_all(PyObject *items, Batch *batch) {
    Py_ssize_t count = PyTuple_Size(items), unsent = 0;
    uint8_t nonces[BATCH * NONCE_BYTES];
    int socket_fd = -1, queued = 0;
    for (Py_ssize_t at = 0; at < count; at++) {
        Outgoing next;
        size_t left = count - at;
        if (at % BATCH == 0 && !draw_nonces(nonces, left < BATCH ? left : BATCH)) return -1;
        if (!read_outgoing(PyTuple_GetItem(items, at), &next)) return -1;
        if (next.socket_fd < 0) {
            unsent++;
            continue;
        }
        if (next.socket_fd != socket_fd || queued == BATCH) {
            unsent += send_batch(socket_fd, batch, queued);
            socket_fd = next.socket_fd;
            queued = 0;
        }
        const uint8_t *nonce = nonces + at % BATCH * NONCE_BYTES;
        if (!seal_into(batch->datagrams[queued], &next.plain, nonce)) return -1;
        batch->addresses[queued] = next.address;
        describe_slot(batch, queued++, sealed_size(&next.plain), next.address_size);
    }
    return unsent + send_batch(socket_fd, batch, queued);
}

/* Gives how many were waiting, up to `most`, or -1. */
static int receive_batch(int socket_fd, Batch *batch, int most) {
    for (int slot = 0; slot < most; slot++)
        describe_slot(batch, slot, MAX_DATAGRAM_BYTES, sizeof(Address));
    int count = recvmmsg(socket_fd, batch->messages, most, MSG_DONTWAIT, NULL);
    if (count >= 0) return count;
    if (errno == EAGAIN || errno == EINTR) return 0;
    PyErr_SetFromErrno(PyExc_OSError);
    return -1;
}

static bool append_opened(PyObject *list, const Batch *batch, int slot, const Expected *expected) {
    PyObject *source = address_to_tuple(&batch->addresses[slot]);
    if (!source) return false;
    size_t size = batch->messages[slot].msg_len;
    PyObject *opened = open_datagram(batch->datagrams[slot], size, expected, source);
    bool appended = opened && PyList_Append(list, opened) == 0;
    Py_XDECREF(opened);
    Py_DECREF(source);
    return appended;
}

static bool receive_all(PyObject *list, int socket_fd, Batch *batch, Expected *expected, int most) {
    for (int count = BATCH; count == BATCH && most > 0; most -= count) {
        count = receive_batch(socket_fd, batch, most < BATCH ? most : BATCH);
        if (count < 0) return false;
        for (int slot = 0; slot < count; slot++)
            if (!append_opened(list, batch, slot, expected)) return false;
    }
    return true;
}

/* ---- What Python calls ---- */

static PyObject *py_load_key(PyObject *Py_UNUSED(module), PyObject *raw) {
    return PyBytes_FromObject(raw);
}

static PyObject *py_seal(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Plain plain;
    uint8_t nonce[NONCE_BYTES];
    if (!PyArg_ParseTuple(
            arguments, "y#y#y#", &plain.key, &plain.key_size, &plain.header, &plain.header_size,
            &plain.body, &plain.body_size
        ) ||
        !draw_nonces(nonce, 1))
        return NULL;
    PyObject *datagram = PyBytes_FromStringAndSize(NULL, sealed_size(&plain));
    if (datagram && !seal_into((uint8_t *)PyBytes_AsString(datagram), &plain, nonce))
        Py_CLEAR(datagram);
    return datagram;
}

static PyObject *py_unseal(PyObject *Py_UNUSED(module), PyObject *arguments) {
    const uint8_t *datagram;
    Py_ssize_t size;
    PyObject *source;
    Expected expected;
    if (!PyArg_ParseTuple(
            arguments, "y#OO!y#", &datagram, &size, &source, &PyDict_Type, &expected.senders,
            &expected.formats, &expected.format_count
        ))
        return NULL;
    return open_datagram(datagram, size, &expected, source);
}

static PyObject *py_send(PyObject *Py_UNUSED(module), PyObject *outgoing) {
    PyObject *items = PySequence_Tuple(outgoing); /* A list could change meanwhile. */
    Batch *batch = items ? take_batch() : NULL;
    Py_ssize_t unsent = batch ? send_all(items, batch) : -1;
    if (batch) give_back(batch);
    Py_XDECREF(items);
    return unsent < 0 ? NULL : PyLong_FromSsize_t(unsent);
}

static PyObject *py_receive(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *socket_object;
    Expected expected;
    int most;
    if (!PyArg_ParseTuple(
            arguments, "OO!y#i", &socket_object, &PyDict_Type, &expected.senders,
            &expected.formats, &expected.format_count, &most
        ))
        return NULL;
    int socket_fd = PyObject_AsFileDescriptor(socket_object);
    Batch *batch = socket_fd < 0 ? NULL : take_batch();
    if (!batch) return NULL;
    PyObject *list = PyList_New(0);
    if (list && !receive_all(list, socket_fd, batch, &expected, most)) Py_CLEAR(list);
    give_back(batch);
    return list;
}

static PyMethodDef functions[] = {
    {"load_key", py_load_key, METH_O, NULL},
    {"seal", py_seal, METH_VARARGS, NULL},
    {"unseal", py_unseal, METH_VARARGS, NULL},
    {"send", py_send, METH_O, NULL},
    {"receive", py_receive, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, .m_name = "wattlease_native", .m_size = -1, .m_methods = functions,
};

PyMODINIT_FUNC PyInit_wattlease_native(void) {
    if (!gcry_check_version("1.10.0") ||
        gcry_cipher_open(&cipher, GCRY_CIPHER_AES256, GCRY_CIPHER_MODE_GCM_SIV, 0)) {
        PyErr_SetString(PyExc_ImportError, "this libgcrypt offers no AES-GCM-SIV");
        return NULL;
    }
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddIntConstant(module, "INTERFACE", INTERFACE) < 0) Py_CLEAR(module);
    return module;
}
