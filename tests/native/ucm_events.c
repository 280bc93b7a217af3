/* Records what UCX's memory hooks report, as its registration cache would hear it. */
#include <pthread.h>
#include <stdint.h>
#include <ucm/api/ucm.h>

enum { MOST_EVENTS = 1 << 16 };

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static struct {
    uintptr_t start, end;
} events[MOST_EVENTS];
static int count;

static void record(ucm_event_type_t type, ucm_event_t *event, void *argument) {
    (void)type, (void)argument;
    pthread_mutex_lock(&lock);
    if (count < MOST_EVENTS) {
        events[count].start = (uintptr_t)event->vm_unmapped.address;
        events[count].end = events[count].start + event->vm_unmapped.size;
        count++;
    }
    pthread_mutex_unlock(&lock);
}

int listen_to_ucm(void) { return ucm_set_event_handler(UCM_EVENT_VM_UNMAPPED, 0, record, NULL); }

void forget_events(void) {
    pthread_mutex_lock(&lock);
    count = 0;
    pthread_mutex_unlock(&lock);
}

int was_unmapped(uintptr_t address) {
    int found = 0;
    pthread_mutex_lock(&lock);
    for (int i = 0; i < count; i++) found |= events[i].start <= address && address < events[i].end;
    pthread_mutex_unlock(&lock);
    return found;
}
