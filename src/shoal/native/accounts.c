/* What each name, and its lane, has saved for one slot. windows/save/quota.py has the prices, and the reasons for them. */
#include "bytes.h"
#include "prints.h"
#include "sightings.h"

typedef struct {
    long long row, copy, times_held, decoded_alias, fair;
} Prices;

typedef struct {
    Print print;
    int64_t bytes, held;
} Account;

/* `met` has each alias, each message without its time, and an old record also with each whole second. */
typedef struct {
    PyObject_HEAD
    Table accounts, met;
    Prices prices;
    unsigned long long of_slot;
    long long loudest, of_the_loud;
    bool is_in_use;
} Accounts;

/* A record that is charged. `plain` is its size without who reported it. */
typedef struct {
    enum { SIGHTED, WHOLE_COPY, PRESENCE, ALIAS, ALIAS_NOTE } kind;
    int64_t size, plain;
    Print account, print, second;
} Item;

/* One pass over a blob. One that only bills keeps what it meets in `met_here`, and lists each record's costs. */
typedef struct {
    Accounts *all;
    bool charges, is_broken;
    Table met_here;
    Bytes costs;
    int64_t lane_bytes, alias_bytes;
} Pass;

static inline Print account_print(uint64_t account) { return (Print){mixed(account ^ secret[0]) ?: 1}; }

/* False for a record that is nobody's. */
static inline bool read_item(const Accounts *all, const uint8_t **place, const uint8_t *end, Item *item) {
    const uint8_t *at = *place;
    Message message;
    bool is_said = is_message(at, end), is_alias = !is_said && !is_presence(at, end);
    *place = is_said ? read_message(at, end, &message) : is_alias ? read_record(at, end, &message.ts) : read_presence(at, end, &message);
    if (!*place) return false;
    item->plain = item->size = *place - at;
    if (is_alias) {
        Span same_as, relays;
        const uint8_t *after = read_float(read_string(at + 2, *place, &message.user), *place, &message.ts);
        if (at[1] != ALIAS_TAG || !(after = read_string(after, *place, &same_as))) return false;
        item->kind = read_string(after, *place, &relays) ? ALIAS_NOTE : ALIAS;
        item->plain -= item->kind == ALIAS_NOTE ? relays.size : 0;
        item->print = print_of(secret_hash(at, item->size));
    } else {
        Body body = body_of(at, &message);
        body.front.at++, body.front.size--; /* the number of fields differs between the levels */
        Hash128 hash = secret_hash_of(body);
        item->kind = is_sighted(at, end) ? SIGHTED : is_said ? WHOLE_COPY : PRESENCE;
        item->plain = message.after - at, item->print = print_of(hash);
        if (item->kind == WHOLE_COPY) item->second = print_of((Hash128){hash.high, hash.low + mixed(as_bits(floor(message.ts)))});
    }
    item->account = account_print(xxh3(message.user.at, message.user.size) + is_alias + all->of_slot);
    return true;
}

static inline bool was_met(const Pass *pass, Print print) { return place_of(&pass->all->met, sizeof print, print)->high; }

static inline bool is_first(Pass *pass, Print print) {
    Table *met = pass->charges ? &pass->all->met : &pass->met_here;
    return (pass->charges || !was_met(pass, print)) && fill(met, place_of(met, sizeof print, print), print);
}

static inline void price(Pass *pass, const Item *item) {
    Accounts *all = pass->all;
    Prices prices = all->prices;
    bool is_new = item->kind != ALIAS_NOTE && is_first(pass, item->print);
    int64_t bytes = is_new * (item->plain + prices.row), held = item->size + is_new * prices.row;
    int64_t in_tables = is_new * (prices.times_held - 1) * item->plain;
    switch (item->kind) {
    case SIGHTED: /* its text is held once */
        held -= !is_new * item->plain;
        in_tables += (prices.times_held - 1) * (item->size - item->plain);
        break;
    case WHOLE_COPY: /* a table has the first in each second */
        if (is_first(pass, item->second) && !is_new) in_tables = (prices.times_held - 2) * item->plain + prices.copy;
        break;
    case PRESENCE: break;
    case ALIAS: pass->alias_bytes += is_new * (item->size + prices.decoded_alias); break;
    case ALIAS_NOTE: pass->alias_bytes += item->size - item->plain;
    }
    pass->lane_bytes += held + in_tables;
    if (!pass->charges) return write_bytes(&pass->costs, (int64_t[]){bytes, held, !was_met(pass, item->print)}, 3 * sizeof bytes);
    Account *account = (Account *)place_of(&all->accounts, sizeof *account, item->account);
    fill(&all->accounts, &account->print, item->account);
    account->bytes += bytes, account->held += held;
    all->loudest = Py_MAX(all->loudest, account->bytes);
    if (account->held > prices.fair) all->of_the_loud += held + in_tables;
}

HOT static bool go_over(Pass *pass, Span blob) {
    Accounts *all = pass->all;
    for (const uint8_t *at = blob.at, *end = at + blob.size; at < end;) {
        Item items[GROUP], *last = items;
        while (last < items + GROUP && at < end) {
            last += read_item(all, &at, end, last);
            if (!at) return !(pass->is_broken = true);
        }
        size_t count = last - items;
        if (!make_room(&all->met, sizeof(Print), 2 * count) || !make_room(&all->accounts, sizeof(Account), count) ||
            (!pass->charges && !make_room(&pass->met_here, sizeof(Print), 2 * count)))
            return false;
        for (Item *item = items; item < last; item++) {
            __builtin_prefetch(place_at(&all->met, sizeof(Print), item->print.high));
            __builtin_prefetch(place_at(&all->accounts, sizeof(Account), item->account.high));
        }
        for (Item *item = items; item < last; item++) price(pass, item);
    }
    return !pass->costs.has_failed;
}

static PyObject *priced(PyObject *self, PyObject *bytes, bool charges) {
    Pass pass = {(Accounts *)self, charges};
    Span blob;
    if (!span_of(bytes, &blob) || !is_free(pass.all->is_in_use)) return NULL;
    pass.all->is_in_use = true;
    PyThreadState *state = release_gil(blob.size);
    bool is_sound = go_over(&pass, blob);
    take_gil(state);
    pass.all->is_in_use = false;
    long long lane_bytes = pass.lane_bytes;
    PyObject *answer = pass.is_broken ? not_a_blob()
                       : !is_sound    ? PyErr_NoMemory()
                       : charges      ? Py_BuildValue("LL", lane_bytes, (long long)pass.alias_bytes)
                                      : Py_BuildValue("Ly#", lane_bytes, (char *)pass.costs.at ?: "", pass.costs.size);
    free(pass.met_here.places), free(pass.costs.at);
    return answer;
}

static PyObject *bill(PyObject *self, PyObject *blob) { return priced(self, blob, false); }
static PyObject *charge(PyObject *self, PyObject *blob) { return priced(self, blob, true); }

static PyObject *spent(PyObject *self, PyObject *bytes) {
    Accounts *all = (Accounts *)self;
    Span asked;
    if (!span_of(bytes, &asked) || !is_free(all->is_in_use)) return NULL;
    if (!make_room(&all->accounts, sizeof(Account), 0)) return PyErr_NoMemory();
    size_t count = asked.size / sizeof(uint64_t);
    PyObject *answer = PyBytes_FromStringAndSize(NULL, 2 * count * sizeof(int64_t));
    for (size_t i = 0; answer && i < count; i++) {
        Print print = account_print(load64(asked.at + i * sizeof(uint64_t)));
        Account *account = (Account *)place_of(&all->accounts, sizeof *account, print);
        int64_t pair[] = {account->bytes, account->held};
        memcpy(PyBytes_AS_STRING(answer) + i * sizeof pair, pair, sizeof pair);
    }
    return answer;
}

static PyObject *loudest(PyObject *self, void *unused) { return PyLong_FromLongLong(((Accounts *)self)->loudest); }

static PyObject *of_the_loud(PyObject *self, void *unused) { return PyLong_FromLongLong(((Accounts *)self)->of_the_loud); }

static PyObject *nbytes(PyObject *self, void *unused) {
    Accounts *all = (Accounts *)self;
    return PyLong_FromSize_t(all->accounts.size * sizeof(Account) + all->met.size * sizeof(Print));
}

static int initialise(PyObject *self, PyObject *args, PyObject *keywords) {
    Accounts *all = (Accounts *)self;
    Prices *prices = &all->prices;
    return PyArg_ParseTuple(args, "K(LLLLL)", &all->of_slot, &prices->row, &prices->copy, &prices->times_held,
                            &prices->decoded_alias, &prices->fair) - 1;
}

static void deallocate(PyObject *self) {
    free(((Accounts *)self)->accounts.places), free(((Accounts *)self)->met.places);
    Py_TYPE(self)->tp_free(self);
}

static PyTypeObject accounts = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "shoal.native.accounts.Accounts",
    .tp_basicsize = sizeof(Accounts),
    .tp_new = PyType_GenericNew,
    .tp_init = initialise,
    .tp_dealloc = deallocate,
    .tp_methods = (PyMethodDef[]){FUNCTION_OF_ONE(bill),
                                  FUNCTION_OF_ONE(charge),
                                  FUNCTION_OF_ONE(spent),
                                  {NULL}},
    .tp_getset = (PyGetSetDef[]){{"loudest", loudest}, {"of_the_loud", of_the_loud}, {"nbytes", nbytes}, {NULL}},
};

static int start(PyObject *module) { return find_hashes(module) ?: PyModule_AddType(module, &accounts); }

MODULE(accounts, start, {NULL})
